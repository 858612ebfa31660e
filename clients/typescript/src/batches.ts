/** How a batch gets to a node: how much it may carry, and whether it goes on a stream or in a request of its own. */

import { NodeError } from "./errors.js";
import { type Holder, holderNamed, Moment } from "./holders.js";
import { BATCH_MAX, type Node, type Terms, TIMEOUT_MS, uploadMs, type Verdict } from "./node.js";
import { Stream } from "./stream.js";
import { SIZE_MAX, type Transaction } from "./transaction.js";

/** Within what proxies allow by default. */
const BATCH_BYTES_MAX = 512 << 10;
/** So many batches in a row, each begun within a second of the last, are worth a stream. A longer gap ends it. */
const [BATCHES_MIN, GAP_MAX_MS] = [4, 1000];
/** After a stream that could not be opened. */
const RETRY_AFTER_MS = 60_000;
/** After one that has stalled, as some proxies have them do once a write blocks. */
const RETRY_AFTER_A_STALL_MS = 6 * 3_600_000;
/** If a short question then has no answer in this time, it was the node that was silent. */
const SILENT_AFTER_MS = 3000;
/** A stream answers each transaction as it comes, and not each batch. */
const STREAM_TIMEOUT_MS = TIMEOUT_MS + uploadMs(SIZE_MAX);
/** The batches under way on it. */
const WINDOW_MAX = 8;
/** A slower answer may mean that the line is full, and then each batch would only wait behind the others. */
const PROMPT_WITHIN_MS = 1000;
const MAY_STREAM = "process" in globalThis;

/** Batches are small after one that has timed out, since the line may be thin, and grow while answers come soon. */
export class Uplink {
  #bytesMax = BATCH_BYTES_MAX;
  /** Of the last batch, and how many in a row have had the same. */
  #last: { node?: Node; tag?: string; run: number; at: number } = { run: 0, at: 0 };
  #stream: Stream | undefined;
  /** When the next stream may be opened. */
  readonly #dueAt = new Map<Node | undefined, number>();
  #window = 1;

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

  /** Whether a batch may follow so many that have no answer yet. Each that is promptly accepted allows one more. */
  hasRoom(underWay: number): boolean {
    return underWay < this.#window && this.#stream?.hasEnded === false;
  }

  /** Returns what waits for the answers. Call those in order. All but the first must have had room, and the same terms. */
  begin<Item extends { transaction: Transaction }>(
    node: Node,
    batch: Item[],
    { untilRelayed, tag, isFirst }: { untilRelayed: boolean; tag: string; isFirst: boolean },
  ): () => Promise<[Item, Verdict][]> {
    const stream = isFirst ? this.#streamFor(node, untilRelayed, tag) : this.#stream;
    if (!stream?.isOpen) return () => this.send(node, batch, { untilRelayed, tag });
    const [began, transactions] = [performance.now(), batch.map((it) => it.transaction)];
    const answers = stream.send(transactions, STREAM_TIMEOUT_MS);
    return async () => {
      const window = this.#window;
      this.#window = 1;
      const verdicts = await this.#timed(node, batch, began, answers);
      const isSettled = verdicts.every(([, { code, relayed = true }]) => code === "accepted" && relayed);
      this.#last.at = performance.now();
      if (isSettled && this.#last.at - began < PROMPT_WITHIN_MS) this.#window = Math.min(window + 1, WINDOW_MAX);
      return verdicts;
    };
  }

  /** The same where one node is not enough, and so batches go from node to node. It notes who has accepted each. */
  beginCopy<Item extends { transaction: Transaction; holders: ReadonlyMap<string, Holder> }>(
    node: Node,
    batch: Item[],
    tag: string,
  ): () => Promise<[Item, Verdict][]> {
    return async () => {
      const [asked, names] = [new Moment(), [] as (string | null)[]];
      const verdicts = await this.send(node, batch, { tag, onName: (name) => names.push(name) });
      const accepted = verdicts.filter(([, { code }]) => code === "accepted");
      const holder = accepted.length > 0 && (await holderNamed(names[0] ?? null, node, asked));
      if (holder) for (const [it] of accepted) it.holders = new Map(it.holders).set(holder.key, holder);
      return verdicts;
    };
  }

  /** An open stream keeps the program running, and keeps to one node behind an address. */
  hangUp(): void {
    if (this.#stream?.hasFailedToOpen) this.#dueAt.set(this.#last.node, performance.now() + RETRY_AFTER_MS);
    if (this.#stream?.hasStalled) {
      const { node } = this.#last;
      this.#dueAt.set(node, performance.now() + RETRY_AFTER_A_STALL_MS);
      node?.status(SILENT_AFTER_MS).catch((error) => NodeError.of(error).status || this.#dueAt.delete(node));
    }
    this.#stream?.close();
    [this.#stream, this.#last, this.#window] = [undefined, { run: 0, at: 0 }, 1];
  }

  #streamFor(node: Node, untilRelayed: boolean, tag: string): Stream | undefined {
    const [now, last] = [performance.now(), this.#last];
    if (node !== last.node || tag !== last.tag || now - last.at > GAP_MAX_MS || this.#stream?.hasEnded) this.hangUp();
    this.#last = { node, tag, run: this.#last.run + 1, at: now };
    // A tag that names a batch's members is of no use on a stream.
    const isDue = now >= (this.#dueAt.get(node) ?? 0) && !tag.includes("/");
    if (MAY_STREAM && isDue && this.#last.run >= BATCHES_MIN) this.#stream ??= new Stream(node, untilRelayed, tag);
    return this.#stream;
  }

  /** In a request of its own. */
  send<Item extends { transaction: Transaction }>(node: Node, batch: Item[], terms: Terms): Promise<[Item, Verdict][]> {
    const transactions = batch.map((it) => it.transaction);
    return this.#timed(node, batch, performance.now(), () => node.submit(transactions, terms));
  }

  /** A limit that refuses the whole batch is the answer to each member. */
  async #timed<Item>(
    node: Node,
    batch: Item[],
    began: number,
    answers: () => Promise<Verdict[]>,
  ): Promise<[Item, Verdict][]> {
    try {
      const verdicts = await answers();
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
