/** A request costs as much as ten payments, so calls that find several under way to their sponsor share the next one. */

import { type Endorsements, REQUEST_BYTES_MAX, REQUEST_DRAFTS_MAX, type Sponsor } from "./sponsor.js";
import type { Bytes } from "./transaction.js";

const UNDER_WAY_MAX = 4;

interface Call {
  drafts: Bytes[];
  sign: (body: Bytes) => Promise<Uint8Array>;
  resolve: (answer: Endorsements) => void;
  reject: (error: unknown) => void;
}

/** One payer's requests to one sponsor. */
export class Merging {
  readonly #waiting: Call[] = [];
  #underWay = 0;

  constructor(readonly sponsor: Sponsor) {}

  endorse(drafts: Bytes[], sign: Call["sign"]): Promise<Endorsements> {
    return new Promise((resolve, reject) => {
      this.#waiting.push({ drafts, sign, resolve, reject });
      if (this.#underWay < UNDER_WAY_MAX) void this.#sendAll();
    });
  }

  async #sendAll(): Promise<void> {
    this.#underWay++;
    for (let calls = this.#take(); calls[0]; calls = this.#take()) {
      try {
        const drafts = calls.flatMap((it) => it.drafts);
        const { timeMs, results } = await this.sponsor.endorse(drafts, calls[0].sign);
        for (const call of calls) call.resolve({ timeMs, results: results.splice(0, call.drafts.length) });
      } catch (error) {
        // Those that wait would each wait as long for a silent sponsor.
        for (const call of [...calls, ...this.#waiting.splice(0)]) call.reject(error);
      }
    }
    this.#underWay--;
  }

  /** The oldest calls that fit into one request. */
  #take(): Call[] {
    let [count, size] = [0, 0];
    const end = this.#waiting.findIndex(({ drafts }, at) => {
      count += drafts.length;
      for (const draft of drafts) size += 4 + draft.length;
      return at > 0 && (count > REQUEST_DRAFTS_MAX || size > REQUEST_BYTES_MAX);
    });
    return this.#waiting.splice(0, end < 0 ? this.#waiting.length : end);
  }
}
