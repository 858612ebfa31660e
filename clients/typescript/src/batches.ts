/** One request that submits, and how much it may carry. */

import { NodeError } from "./errors.js";
import { BATCH_MAX, type Node, TIMEOUT_MS, type Verdict } from "./node.js";
import { SIZE_MAX, type Transaction } from "./transaction.js";

/** Within what proxies allow by default. */
const BATCH_BYTES_MAX = 512 << 10;

/** Batches are small after one that has timed out, since the line may be thin, and grow while answers come soon. */
export class Uplink {
  #bytesMax = BATCH_BYTES_MAX;

  firstBatch<Item extends { transaction: Transaction }>(items: Iterable<Item>): Item[] {
    const batch = [];
    let size = 0;
    for (const item of items) {
      size += item.transaction.raw.length;
      if (batch.length === BATCH_MAX || size > this.#bytesMax) break;
      batch.push(item);
    }
    return batch;
  }

  /** A limit that refuses the whole batch is the answer to each member. */
  async send<Item extends { transaction: Transaction }>(
    node: Node,
    batch: Item[],
    untilRelayed: boolean,
    tag = "",
  ): Promise<[Item, Verdict][]> {
    const began = performance.now();
    const transactions = batch.map((it) => it.transaction);
    try {
      const verdicts = await node.submit(transactions, { untilRelayed, tag });
      if (performance.now() - began < TIMEOUT_MS / 2) this.#bytesMax = Math.min(2 * this.#bytesMax, BATCH_BYTES_MAX);
      return batch.map((it, place) => [it, verdicts[place] ?? { code: "busy", detail: "no answer" }]);
    } catch (error) {
      const { status, message, retryAfterMs } = NodeError.of(error);
      if (performance.now() - began >= TIMEOUT_MS) this.#bytesMax = SIZE_MAX;
      if (status !== 429) throw error;
      const [detail, limit] = [message.replace(`${node.url}: `, ""), { name: "unknown", retry_after_ms: retryAfterMs }];
      return batch.map((it) => [it, { code: "busy", detail, limit }]);
    }
  }
}
