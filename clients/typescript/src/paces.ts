/**
 * Which node a chain is best sent to, where nodes hold the customer to limits.
 *
 * Another node lacks the newest parents, so each move has links paid for up to three times. It has to be worth that.
 */

import type { Node } from "./node.js";

/** A limit can be raised, so a node's pace is learnt anew so often. */
const MEMORY_MS = 600_000;

type Pace = { waitMs: number; since: number };

/** The longest wait that each node has asked for at a limit. That tends to the time that it takes to allow one payment. */
export class Paces {
  readonly #longest = new Map<Node | undefined, Pace>();

  note(node: Node, waitMs: number): void {
    const known = this.#known(node) ?? { waitMs, since: performance.now() };
    this.#longest.set(node, { waitMs: Math.max(known.waitMs, waitMs), since: known.since });
  }

  /** A node that has shown no limit may have none. */
  isWorthAMove(start: Node | undefined, end: Node): boolean {
    const [here, there] = [this.#known(start), this.#known(end)];
    return !there || 2 * there.waitMs < (here?.waitMs ?? 0);
  }

  #known(node: Node | undefined): Pace | undefined {
    const pace = this.#longest.get(node);
    return pace && performance.now() - pace.since < MEMORY_MS ? pace : undefined;
  }
}
