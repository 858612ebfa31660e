/**
 * Counting the nodes that have accepted a payment, where several addresses may lead to one.
 *
 * An answer names its node by a key, and says how long that has run. A restart changes the key, so two keys count as two nodes
 * only if both were in use at the same time.
 */

import { STATUS_TIMEOUT_MS } from "./clock.js";
import type { Node } from "./node.js";

const KEY_DIGITS = 16;
/** A node's clock may run faster than this machine's. */
const UPTIME_BELIEVED = 0.99;

/** By the monotonic clock, which halts while the machine sleeps, and by the system's, which can be set. */
export class Moment {
  readonly steady = performance.now();
  readonly wall = Date.now();
}

/** A node that had started by one time, and has answered a request which left at another. */
export interface Holder {
  key: string;
  startedBy: number;
  asked: Moment;
}

/** A node of 0.3.0 gives no name with its answer, so its status has to. */
export async function holderNamed(name: string | null, node: Node, asked: Moment): Promise<Holder | undefined> {
  const status = name ? undefined : await node.status(STATUS_TIMEOUT_MS).catch(() => undefined);
  const [key, uptimeMs] = name?.split(" ") ?? [status?.key, `${status?.uptime_ms}`];
  const startedBy = performance.now() - UPTIME_BELIEVED * Number(uptimeMs);
  return key && Number.isFinite(startedBy) ? { key: key.slice(0, KEY_DIGITS), startedBy, asked } : undefined;
}

/** The most that were running at one time. */
export function countHolders(holders: Iterable<Holder>): number {
  const { steady, wall } = new Moment();
  const spans = Array.from(holders, ({ startedBy, asked }) => ({
    start: startedBy,
    end: Math.min(asked.steady, steady - Math.abs(wall - asked.wall)),
  }));
  return Math.max(0, ...spans.map(({ end: at }) => spans.filter(({ start, end }) => start <= at && at <= end).length));
}
