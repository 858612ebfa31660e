/** Equal payloads with equal parents and stamps would be one transaction, so each is stamped a millisecond after the last. */

import { sleep } from "./clock.js";
import { Recent } from "./recent.js";
import { type Bytes, Transaction } from "./transaction.js";

const REMEMBERED_MAX = 200_000;
/** Beyond this lead over the clock, each takes its millisecond. */
const LEAD_MAX_MS = 500;
/** An earlier stamp that is further ahead was made by a clock that has since been put right. */
const CLOCK_ERROR_MAX_MS = 120_000;

export class Stamps {
  /** By a hash of the contents. A collision only costs a millisecond. */
  readonly #lastMs = new Recent<number, number>(REMEMBERED_MAX);
  #turn: Promise<unknown> = Promise.resolve();

  /** The draft's own stamp is the earliest that its parents allow. */
  async stamp(draft: Bytes, nowMs: number): Promise<Transaction> {
    const [view, hash, calledAt] = [new DataView(draft.buffer), hashOf(draft.subarray(9)), performance.now()];
    this.#turn = this.#turn.then(() => {
      const earliestMs = Math.max(Math.floor(nowMs + performance.now() - calledAt), Number(view.getBigUint64(1)));
      const gapMs = (this.#lastMs.get(hash) ?? 0) + 1 - earliestMs;
      const leadMs = gapMs > 0 && gapMs < CLOCK_ERROR_MAX_MS ? gapMs : 0;
      this.#lastMs.set(hash, earliestMs + leadMs);
      view.setBigUint64(1, BigInt(earliestMs + leadMs));
      return leadMs > LEAD_MAX_MS ? sleep(1) : undefined;
    });
    await this.#turn;
    return Transaction.parse(draft);
  }
}

/** FNV-1a. */
function hashOf(bytes: Uint8Array): number {
  let hash = 0x811c9dc5;
  for (let at = 0; at < bytes.length; at++) hash = Math.imul(hash ^ (bytes[at] ?? 0), 0x01000193);
  return hash;
}
