/**
 * Which node a chain is best sent to, where nodes hold the customer to limits.
 *
 * Another node lacks the newest parents, so each move has links paid for up to three times. It has to be worth that.
 */

import type { Node } from "./node.js";

/** A limit can be raised, so a node's pace is learnt anew so often. */
const MEMORY_MS = 600_000;
/** One wait changes it only so far. A short one may be the rest of a turn, and a long one that of a large payment. */
const [FALL_MAX, RISE_MAX] = [0.9, 1.5];

type Pace = { waitMs: number; since: number };

/** The longer waits that each node has lately asked for at a limit. They tend to the time that it takes to allow one payment. */
export class Paces {
  readonly #paces = new Map<Node | undefined, Pace>();

  note(node: Node, waitMs: number): void {
    const known = this.#known(node) ?? { waitMs, since: performance.now() };
    const paceMs = Math.min(Math.max(waitMs, FALL_MAX * known.waitMs), RISE_MAX * known.waitMs);
    this.#paces.set(node, { waitMs: paceMs, since: known.since });
  }

  /** A node that has shown no limit may have none. */
  isWorthAMove(start: Node | undefined, end: Node): boolean {
    const [here, there] = [this.#known(start), this.#known(end)];
    return !there || 2 * there.waitMs < (here?.waitMs ?? 0);
  }

  #known(node: Node | undefined): Pace | undefined {
    const pace = this.#paces.get(node);
    return pace && performance.now() - pace.since < MEMORY_MS ? pace : undefined;
  }
}
