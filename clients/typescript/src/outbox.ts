import { Recent } from "./recent.js";
import type { Transaction } from "./transaction.js";

const BYTES_MAX = 128 << 20;
/** What a kept transaction takes beside its bytes. */
const ENTRY_BYTES = 400;

/** What has been submitted lately, so that a chain can be sent again when the node that accepted it has died. */
export class Outbox {
  readonly #kept = new Recent<Transaction>(BYTES_MAX);

  keep(transaction: Transaction): void {
    this.#kept.set(transaction.id, transaction, transaction.raw.length + ENTRY_BYTES);
  }

  /** These transactions and their ancestors, as far as they are kept, parents first. */
  chains(ids: Iterable<string>): Transaction[] {
    const chain = [];
    const seen = new Set<string>();
    const stack: (string | Transaction)[] = [...ids];
    for (let item = stack.pop(); item; item = stack.pop()) {
      if (typeof item !== "string") {
        chain.push(item);
      } else if (!seen.has(item)) {
        seen.add(item);
        const transaction = this.#kept.get(item);
        if (transaction) stack.push(transaction, ...transaction.parents);
      }
    }
    return chain;
  }
}
