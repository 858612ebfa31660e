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
  /** The time that a node takes to allow one payment, by its waits: the longer of them tend to that. */
  waitedMs: number;
  /** The limits that it has told. */
  transactionsPerSecond?: number;
  bytesPerSecond?: number;
  since: number;
}

export class Paces {
  readonly #paces = new Map<Node | undefined, Pace>();
  /** Nodes are compared for payments of one size, or equal limits would seem to differ. */
  #size = 0;

  /** For a batch whose members have this size on average. */
  note(node: Node, { name, value, retry_after_ms: waitMs }: Limit, size: number): void {
    this.#size = size;
    const pace = this.#known(node) ?? { waitedMs: waitMs, since: performance.now() };
    if (value && name === "transactions-per-second") {
      this.#paces.set(node, { ...pace, transactionsPerSecond: value });
    } else if (value && name === "bytes-per-second") {
      this.#paces.set(node, { ...pace, bytesPerSecond: value });
    } else {
      const lastMs = this.#toldMs(pace) || pace.waitedMs;
      const waitedMs = Math.min(Math.max(waitMs, FALL_MAX * lastMs), RISE_MAX * lastMs);
      this.#paces.set(node, { waitedMs, since: pace.since });
    }
  }

  /** A node that has shown no limit may have none. */
  isWorthAMove(start: Node | undefined, end: Node): boolean {
    const [here, there] = [this.#known(start), this.#known(end)];
    if (!here || !there) return !there;
    const [hereMs, thereMs] = [this.#toldMs(here), this.#toldMs(there)];
    return (thereMs || there.waitedMs) * (hereMs && thereMs ? MARGIN_IF_TOLD : MARGIN) < (hereMs || here.waitedMs);
  }

  /** The time for one payment under the limits that a node has told, or 0. */
  #toldMs({ transactionsPerSecond = Infinity, bytesPerSecond = Infinity }: Pace): number {
    return 1000 * Math.max(1 / transactionsPerSecond, this.#size / bytesPerSecond);
  }

  #known(node: Node | undefined): Pace | undefined {
    const pace = this.#paces.get(node);
    return pace && performance.now() - pace.since < MEMORY_MS ? pace : undefined;
  }
}
