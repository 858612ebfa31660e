/**
 * Which node a chain is best sent to, where nodes hold the customer to limits.
 *
 * Another node lacks the newest parents, so each move has links paid for up to three times. It has to be worth that.
 */

import type { Limit, Node } from "./node.js";

/** A limit can be raised, so a node's pace is learnt anew so often. */
const MEMORY_MS = 600_000;
/** One wait changes it only so far. A short one may be the rest of a turn, and a long one that of a large payment. */
const [FALL_MAX, RISE_MAX] = [0.9, 1.5];
/** How much faster another node must be: if both have told their limits, and if their waits are all that is known. */
const [MARGIN_IF_TOLD, MARGIN] = [1.1, 2];

interface Pace {
  /** The time that a node takes to allow one payment. Unless it has told its limit, the longer of its waits tend to that. */
  intervalMs: number;
  isTold: boolean;
  since: number;
}

export class Paces {
  readonly #paces = new Map<Node | undefined, Pace>();

  /** For a batch whose members have this size on average. */
  note(node: Node, { name, value, retry_after_ms: waitMs }: Limit, size: number): void {
    const { intervalMs: lastMs, since } = this.#known(node) ?? { intervalMs: waitMs, since: performance.now() };
    const cost = { "transactions-per-second": 1, "bytes-per-second": size }[name];
    const toldMs = cost && value && (1000 * cost) / value;
    const intervalMs = toldMs || Math.min(Math.max(waitMs, FALL_MAX * lastMs), RISE_MAX * lastMs);
    this.#paces.set(node, { intervalMs, isTold: Boolean(toldMs), since });
  }

  /** A node that has shown no limit may have none. */
  isWorthAMove(start: Node | undefined, end: Node): boolean {
    const [here, there] = [this.#known(start), this.#known(end)];
    if (!here || !there) return !there;
    return there.intervalMs * (here.isTold && there.isTold ? MARGIN_IF_TOLD : MARGIN) < here.intervalMs;
  }

  #known(node: Node | undefined): Pace | undefined {
    const pace = this.#paces.get(node);
    return pace && performance.now() - pace.since < MEMORY_MS ? pace : undefined;
  }
}
