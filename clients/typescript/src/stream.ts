/** One request that carries batch after batch, in order, with none waiting for the answers to another. */

import { NodeError } from "./errors.js";
import type { Node, Verdict } from "./node.js";
import { type Bytes, framed, type Transaction } from "./transaction.js";

const OPEN_TIMEOUT_MS = 5000;
/** The longest honest line names 64 parents. */
const LINE_LENGTH_MAX = 1 << 20;
const PING = new Uint8Array(4);

export class Stream {
  /** Once it has been seen to run both ways. A node of 0.2.1 has no streams, and many proxies let none through. */
  isOpen = false;
  /** Whether it has ended before that, and not by `close`. */
  hasFailedToOpen = false;
  /** Whether it has ended by a silence. */
  hasStalled = false;
  readonly #node: Node;
  readonly #abort = new AbortController();
  readonly #decoder = new TextDecoder();
  readonly #answers = new Map<number, Verdict>();
  #writer: ReadableStreamDefaultController<Bytes> | undefined;
  #reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
  #rest = "";
  #count = 0;
  /** The node's last line, or what else has ended it. */
  #end: Verdict | NodeError | undefined;

  constructor(node: Node, untilRelayed: boolean, tag: string) {
    this.#node = node;
    void this.#within(OPEN_TIMEOUT_MS, async () => {
      const body = new ReadableStream<Bytes>({
        start: (writer) => {
          this.#writer = writer;
        },
      });
      // The head leaves only with the first bytes, so it takes a second ping to show that later ones get through.
      this.#writer?.enqueue(PING.slice());
      this.#reader = (await node.beginStream(body, untilRelayed, tag, this.#abort.signal)).getReader();
      if ((await this.#readText()) !== "\n") throw new Error("there are no streams");
      this.#writer?.enqueue(PING.slice());
      if ((await this.#readText()) !== "\n") throw new Error("there are no streams");
      this.isOpen = true;
    });
  }

  get hasEnded(): boolean {
    return this.#end !== undefined;
  }

  /** Returns what waits for the answers. Call those in order. The timeout is of silence. */
  send(batch: readonly Transaction[], timeoutMs: number): () => Promise<Verdict[]> {
    const indices = batch.map(() => this.#count++);
    try {
      this.#writer?.enqueue(framed(batch.map((it) => it.raw)));
    } catch (error) {
      this.#fail(error);
    }
    return async () => {
      for (const index of indices) {
        while (!this.#answers.has(index) && !this.#end) await this.#within(timeoutMs, () => this.#readLines());
      }
      const [end, answers] = [this.#end, indices.map((index) => this.#answers.get(index))];
      for (const index of indices) this.#answers.delete(index);
      return answers.map((answer) => {
        // A refusal would say that none is stored.
        if (!answer && end instanceof NodeError) throw answers.some(Boolean) ? new NodeError(end.message) : end;
        return answer ?? (end as Verdict);
      });
    };
  }

  close(): void {
    this.#end ??= new NodeError(`${this.#node.url}: the stream is closed`);
    this.#abort.abort();
    // Node.js no longer heeds the signal once the answer has begun and the request has been collected.
    this.#reader?.cancel().catch(() => {});
  }

  async #readLines(): Promise<void> {
    const lines = (this.#rest + (await this.#readText())).split("\n");
    this.#rest = lines.pop() ?? "";
    if (this.#rest.length > LINE_LENGTH_MAX) throw new Error("a line is too long");
    for (const line of lines.map((it) => JSON.parse(it))) {
      if (line.index === undefined) {
        const refusal = new NodeError(`${this.#node.url}: ${line.status} ${line.detail}`, line.status);
        this.#end = line.code === "busy" ? line : refusal;
      } else if (line.index >= 0 && line.index < this.#count) {
        this.#answers.set(line.index, line);
      }
    }
  }

  async #readText(): Promise<string> {
    const piece = (await this.#reader?.read())?.value;
    if (!piece) throw new Error("the stream has ended");
    return this.#decoder.decode(piece, { stream: true });
  }

  async #within(timeoutMs: number, work: () => Promise<void>): Promise<void> {
    const timer = setTimeout(() => {
      this.hasStalled = this.isOpen;
      this.#fail(new Error(`no answer in ${timeoutMs} ms`));
    }, timeoutMs);
    await work().catch((error) => this.#fail(error));
    clearTimeout(timer);
  }

  #fail(error: unknown): void {
    this.hasFailedToOpen ||= !this.isOpen && !this.#end;
    this.#end ??= new NodeError(`${this.#node.url}: ${(error as Error)?.cause ?? error}`);
    this.close();
  }
}
