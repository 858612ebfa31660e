/** The time to stamp by. What is stamped by a wrong clock can expire when that is put right. */

import { NodeError, Rejected, Unavailable } from "./errors.js";
import type { Node } from "./node.js";

const STATUS_TIMEOUT_MS = 5000;
const REFRESH_AFTER_MS = 30_000;
/** A node that has caught up has heard from its peers within this time. Any other closes a silent link within three times that. */
const PEERS_WORD_LIFE_MS = 4000;

/** Counts on from a node's time, once a second clock has confirmed that. */
export class Clock {
  #leadMs: number | undefined;
  #askedAt = 0;
  #asking: Promise<number> | undefined;

  async nowMs(nodes: readonly Node[]): Promise<number> {
    // The monotonic clock halts while the machine sleeps, so the system's says when to ask again.
    if (this.#leadMs === undefined || Math.abs(Date.now() - this.#askedAt) > REFRESH_AFTER_MS) {
      this.#asking ??= this.#ask(nodes).finally(() => {
        this.#asking = undefined;
      });
      this.#leadMs = await this.#asking;
      this.#askedAt = Date.now();
    }
    return this.#leadMs + performance.now();
  }

  async #ask(nodes: readonly Node[]): Promise<number> {
    const troubles = [];
    for (const node of nodes) {
      try {
        return (await confirmedTimeMs(node)) - performance.now();
      } catch (error) {
        troubles.push(NodeError.of(error));
      }
    }
    const words = troubles.map((trouble) => trouble.message).join("; ");
    if (troubles.every((trouble) => trouble.isFinal)) throw new Rejected(words);
    if (this.#leadMs !== undefined) return this.#leadMs;
    throw new Unavailable(`nothing was sent, since no node has told the time: ${words}`);
  }
}

/** This machine's clock can confirm a node's. So can its peers, once they have spoken since the node was first asked. */
async function confirmedTimeMs(node: Node): Promise<number> {
  let firstLeadMs: number | undefined;
  for (let waits = 0; ; waits++) {
    const status = await node.status(STATUS_TIMEOUT_MS);
    const { max_clock_error_ms: errorMs, clock_ahead_ms: aheadMs, busy } = status;
    const peersAgree = aheadMs !== null && Math.abs(aheadMs) <= errorMs;
    if (busy?.includes("clock") || (aheadMs && !peersAgree && (busy || aheadMs < 0))) {
      throw new NodeError(`${node.url}: its clock is disputed`);
    }
    const leadMs = status.time_ms - Date.now();
    firstLeadMs ??= leadMs;
    if (Math.abs(leadMs) <= errorMs) return status.time_ms;
    if (!peersAgree || Math.abs(leadMs - firstLeadMs) > errorMs) {
      throw new NodeError(`${node.url}: neither this machine nor its peers confirm its clock`);
    }
    if (waits >= (status.caught_up ? 1 : 3)) return status.time_ms;
    await sleep(PEERS_WORD_LIFE_MS);
  }
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}
