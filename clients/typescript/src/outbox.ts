import { Recent } from "./recent.js";
import type { Transaction } from "./transaction.js";

const BYTES_MAX = 128 << 20;
/** What a kept transaction takes beside its bytes. */
const ENTRY_BYTES = 400;

export interface Kept {
  readonly transaction: Transaction;
  /** No second node is known to have it. */
  isUnconfirmed: boolean;
}

/** What has been submitted lately, so that a chain can be sent again when the node that accepted it has died. */
export class Outbox {
  readonly #kept = new Recent<string, Kept>(BYTES_MAX);

  keep(transaction: Transaction, { isUnconfirmed }: { isUnconfirmed: boolean }): void {
    const kept = this.#kept.get(transaction.id);
    if (kept) kept.isUnconfirmed = isUnconfirmed;
    else this.#kept.set(transaction.id, { transaction, isUnconfirmed }, transaction.raw.length + ENTRY_BYTES);
  }

  isUnconfirmed(id: string): boolean {
    return this.#kept.get(id)?.isUnconfirmed ?? false;
  }

  /** These and about so many bytes of their nearest ancestors, parents first; and the kept parents that are left out. */
  nearest(ids: string[], bytesMax: number, isWanted: (kept: Kept) => boolean): { chain: Kept[]; leftOut: Set<string> } {
    const [chosen, leftOut, named, queue] = [new Map<string, Kept>(), new Set<string>(), new Set(ids), new Set(ids)];
    let size = 0;
    for (const id of queue) {
      const kept = this.#kept.get(id);
      if (!kept || !isWanted(kept)) continue;
      if (named.has(id) || size < bytesMax) {
        size += named.has(id) ? 0 : kept.transaction.raw.length + ENTRY_BYTES;
        chosen.set(id, kept);
        for (const parent of kept.transaction.parents) queue.add(parent);
      } else {
        leftOut.add(id);
      }
    }
    const chain = [];
    const stack: (string | Kept)[] = [...named];
    for (let item = stack.pop(); item; item = stack.pop()) {
      if (typeof item !== "string") {
        chain.push(item);
      } else {
        const kept = chosen.get(item);
        chosen.delete(item);
        if (kept) stack.push(kept, ...kept.transaction.parents);
      }
    }
    return { chain, leftOut };
  }
}
