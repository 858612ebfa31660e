/**
 * Sending a node the ancestors that it lacks, or that no second node is known to have.
 *
 * A node names only the parents that it lacks, and a repeat uses up a customer's allowance like any other transaction. So
 * the nearest ancestors go first, and twice as many whenever the node lacks older ones too. The cost is in proportion to
 * what was lost, and not to what is kept. At a limit it waits and goes on, since the children would only use the allowance up.
 */

import type { Uplink } from "./batches.js";
import { sleep } from "./clock.js";
import type { Node, Verdict } from "./node.js";
import type { Kept, Outbox } from "./outbox.js";
import type { Transaction } from "./transaction.js";

const FIRST_TRY_BYTES = 16 << 10;
/** A customer's allowance is saved up for one second at most, so a longer rest would waste it. */
export const REST_AT_A_LIMIT_MS = 300;

/** One attempt, at one node. Its methods throw `NodeError` if a request fails. */
export class Resending {
  /** For each transaction that the node cannot take, the stamp that it has refused: its own, or an ancestor's. */
  readonly tooOld = new Map<string, number>();
  readonly #began = performance.now();
  #acceptedAt = this.#began;

  constructor(
    readonly node: Node,
    readonly uplink: Uplink,
    readonly outbox: Outbox,
    readonly patienceMs: number,
  ) {}

  get timeWellSpentMs(): number {
    return this.#acceptedAt - this.#began;
  }

  noteStamp({ id, createdMs }: Transaction, { code, missing = [] }: Verdict): void {
    const stamps = code === "clock" ? [createdMs] : missing.flatMap((parent) => this.tooOld.get(parent) ?? []);
    if (stamps.length > 0) this.tooOld.set(id, Math.min(...stamps));
  }

  /** Returns whether the node has gained any of these. */
  async restore(missing: string[]): Promise<boolean> {
    const held = new Set<string>();
    furtherBack: for (let bytesMax = FIRST_TRY_BYTES; ; bytesMax *= 2) {
      const { chain, leftOut } = this.outbox.nearest(missing, bytesMax, (it) => !held.has(it.transaction.id));
      for await (const [kept, verdict] of this.#send(chain, false)) {
        if (verdict.code === "accepted") held.add(kept.transaction.id);
        else if (verdict.missing?.some((id) => leftOut.has(id))) continue furtherBack;
      }
      return missing.some((id) => held.has(id));
    }
  }

  /** Asks for the receipts that these and their ancestors were given up without. */
  async confirm(ids: string[], needsReceipt: (id: string) => boolean): Promise<void> {
    const { chain } = this.outbox.nearest(ids, Number.POSITIVE_INFINITY, (it) => needsReceipt(it.transaction.id));
    for await (const [kept, verdict] of this.#send(chain, true)) {
      if (!verdict.relayed && verdict.code !== "void") return;
      kept.isUnconfirmed = false;
    }
  }

  async *#send(chain: Kept[], untilRelayed: boolean): AsyncGenerator<[Kept, Verdict]> {
    for (let rest = chain; rest.length > 0;) {
      let judged = 0;
      for (const [kept, verdict] of await this.uplink.send(this.node, this.uplink.firstBatch(rest), { untilRelayed })) {
        if (verdict.limit) {
          if (performance.now() - this.#acceptedAt >= this.patienceMs) return;
          await sleep(REST_AT_A_LIMIT_MS);
          break;
        }
        if (verdict.code === "accepted") this.#acceptedAt = performance.now();
        this.noteStamp(kept.transaction, verdict);
        judged++;
        yield [kept, verdict];
      }
      // What descends from a stamp that is too old is not worth sending.
      rest = rest.slice(judged).filter(({ transaction }) => {
        if (this.tooOld.size > 0)
          this.noteStamp(transaction, { code: "missing_parents", missing: transaction.parents });
        return !this.tooOld.has(transaction.id);
      });
    }
  }
}
