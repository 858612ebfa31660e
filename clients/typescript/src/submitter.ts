/**
 * Getting payments relayed, one batch at a time, so that a chain reaches a node in its order.
 *
 * Every try sends the same bytes, to whichever node, so nothing that a submitter does can double a payment.
 */

import { Clock, sleep } from "./clock.js";
import { NodeError, Rejected, Unconfirmed } from "./errors.js";
import { BATCH_MAX, type Node } from "./node.js";
import { Outbox } from "./outbox.js";
import { Rotation } from "./rotation.js";
import { Transaction } from "./transaction.js";

/** Within what proxies allow by default. */
const BATCH_BYTES_MAX = 512 << 10;
const PENDING_MAX = 20_000;
const PENDING_BYTES_MAX = 32 << 20;
const REST_MAX_MS = 8000;
/** A customer's allowance is saved up for one second at most, so a longer rest would waste it. */
const REST_AT_A_LIMIT_MAX_MS = 600;
const POLL_MS = 10;
const UNRELAYED = "it was accepted, but no second node is known to have it and its parents";

export interface SubmitterOptions {
  /** By default a payment is sent until a second node has it. A network of one has to be content with `"accepted"`. */
  until?: "relayed" | "accepted";
  /** When a payment is given up, once every node has been tried. A minute by default. */
  patienceMs?: number;
}

/** A payment on its way. Its `id` can be a parent at once. */
export interface Submission {
  readonly id: string;
  readonly transaction: Transaction;
  /** Gives the ID, or fails with `Rejected` or `Unconfirmed`. */
  readonly result: Promise<string>;
}

class Pending {
  readonly submission: Submission;
  finish: (error?: Error) => void = () => {};
  hasSucceeded = false;
  dueAt = 0;
  tries = 0;
  refusals = 0;

  /** A peer's receipt for a child says nothing of its `parents`, so they have to succeed first. */
  constructor(
    readonly transaction: Transaction,
    public parents: Pending[],
    readonly deadline: number,
    /** Any other may have been sent before, so a refused request does not show that it will not spread. */
    readonly isNew: boolean,
  ) {
    const result = new Promise<string>((resolve, reject) => {
      this.finish = (error) => (error ? reject(error) : resolve(transaction.id));
    });
    // A caller may submit many before it looks at any result, and a failure must not end its process meanwhile.
    result.catch(() => {});
    this.submission = { id: transaction.id, transaction, result };
  }
}

/** Sends payments in batches, and to the next node whenever one will not serve. */
export class Submitter {
  readonly #nodes: Rotation;
  readonly #untilRelayed: boolean;
  readonly #patienceMs: number;
  readonly #outbox = new Outbox();
  readonly #clock = new Clock();
  readonly #pending = new Map<string, Pending>();
  #pendingBytes = 0;
  #isSending = false;

  constructor(nodes: readonly (Node | string)[], { until = "relayed", patienceMs = 60_000 }: SubmitterOptions = {}) {
    if (until !== "relayed" && until !== "accepted") throw new RangeError('`until` must be "relayed" or "accepted"');
    this.#nodes = new Rotation(nodes);
    this.#untilRelayed = until === "relayed";
    this.#patienceMs = patienceMs;
  }

  /** Waits only to learn the time, and while 20,000 payments or 32 MiB are on their way. */
  async submit(payload: Uint8Array, parents: readonly string[] = []): Promise<Submission> {
    return this.#enqueue(await this.wrap(payload, parents), { isNew: true });
  }

  /** For a wallet that must survive its own crash: save the transaction's `raw`, and then submit it. */
  async wrap(payload: Uint8Array, parents: readonly string[] = []): Promise<Transaction> {
    return Transaction.wrap(payload, parents, await this.#clock.nowMs(this.#nodes.all));
  }

  /** It may have been sent before, so it is `Rejected` only if it is invalid. */
  submitTransaction(transaction: Transaction): Promise<Submission> {
    return this.#enqueue(transaction, { isNew: false });
  }

  async #enqueue(transaction: Transaction, { isNew }: { isNew: boolean }): Promise<Submission> {
    while (this.#pending.size >= PENDING_MAX || this.#pendingBytes >= PENDING_BYTES_MAX) await sleep(POLL_MS);
    const repeated = this.#pending.get(transaction.id);
    if (repeated) return repeated.submission;
    const parents = transaction.parents.flatMap((id) => this.#pending.get(id) ?? []);
    const pending = new Pending(transaction, parents, performance.now() + this.#patienceMs, isNew);
    this.#outbox.keep(transaction);
    this.#pending.set(transaction.id, pending);
    this.#pendingBytes += transaction.raw.length;
    if (!this.#isSending) void this.#run();
    return pending.submission;
  }

  async #run(): Promise<void> {
    this.#isSending = true;
    while (this.#pending.size > 0) {
      const [due = []] = batches(this.#due());
      const batch = due.flatMap(({ id }) => this.#pending.get(id) ?? []);
      try {
        if (batch.length === 0) await sleep(POLL_MS);
        else if (!(await this.#send(this.#nodes.current, batch))) this.#nodes.advance();
      } catch (error) {
        const unfinished = batch.filter((it) => this.#pending.get(it.transaction.id) === it);
        this.#tryLater(unfinished.map((it) => [it, NodeError.of(error)]));
        this.#nodes.advance();
      }
    }
    this.#isSending = false;
  }

  /** A child rests while its parent does. If it were tried meanwhile, each link of a chain would add a rest. */
  *#due(): Generator<Transaction> {
    const [now, resting] = [performance.now(), new Set<Pending>()];
    for (const pending of this.#pending.values()) {
      if (pending.dueAt <= now && !pending.parents.some((it) => resting.has(it))) yield pending.transaction;
      else resting.add(pending);
    }
  }

  /** Returns whether to stay with this node. */
  async #send(node: Node, batch: Pending[]): Promise<boolean> {
    const transactions = batch.map((it) => it.transaction);
    const verdicts = await node.submit(transactions, { untilRelayed: this.#untilRelayed });
    const failures: [Pending, NodeError][] = [];
    for (const [place, pending] of batch.entries()) {
      const { code, detail = UNRELAYED, relayed = true } = verdicts[place] ?? { code: "busy", detail: "no answer" };
      if (code === "accepted" && relayed && pending.parents.every((it) => it.hasSucceeded)) this.#finish(pending);
      else if (code === "invalid") this.#finish(pending, new Rejected(detail));
      else failures.push([pending, new NodeError(`${node.url}: ${detail}`, verdicts[place]?.limit && 429)]);
    }
    this.#tryLater(failures);
    // A node names only the parents that it lacks, and not theirs. Link by link, the stamps would grow too old.
    const sent = new Set(transactions.map((it) => it.id));
    const missing = verdicts.flatMap((it) => it.missing ?? []).filter((id) => !sent.has(id));
    try {
      for (const ancestors of batches(this.#outbox.chains(missing))) await node.submit(ancestors);
    } catch {
      // That is no refusal of the batch, some of which the node may have accepted.
      return false;
    }
    return failures.length === verdicts.filter((it) => it.code === "missing_parents").length;
  }

  #tryLater(failures: [Pending, NodeError][]): void {
    const [now, jitter, nodes] = [performance.now(), 1 + Math.random() / 2, this.#nodes.all.length];
    for (const [pending, trouble] of failures) {
      pending.tries++;
      if (trouble.isFinal) pending.refusals++;
      const rounds = Math.floor(pending.tries / nodes);
      const isRefused = pending.refusals === pending.tries;
      if (rounds > 0 && isRefused && pending.isNew) {
        this.#finish(pending, new Rejected(trouble.message));
      } else if (rounds > 0 && (isRefused || now >= pending.deadline)) {
        this.#finish(pending, new Unconfirmed(`${pending.transaction.id} may still spread: ${trouble.message}`));
      } else if (pending.tries % nodes === 0) {
        const longestMs = trouble.status === 429 ? REST_AT_A_LIMIT_MAX_MS : REST_MAX_MS;
        const restMs = Math.max(trouble.retryAfterMs, Math.min(50 * rounds ** 3, longestMs)) * jitter;
        pending.dueAt = Math.min(now + restMs, pending.deadline);
      }
    }
  }

  #finish(pending: Pending, error?: Error): void {
    this.#pending.delete(pending.transaction.id);
    this.#pendingBytes -= pending.transaction.raw.length;
    // Or an endless chain would never be freed.
    pending.parents = [];
    pending.hasSucceeded = !error;
    pending.finish(error);
  }
}

function* batches(transactions: Iterable<Transaction>): Generator<Transaction[]> {
  let batch: Transaction[] = [];
  let size = 0;
  for (const transaction of transactions) {
    if (batch.length === BATCH_MAX || size + transaction.raw.length > BATCH_BYTES_MAX) {
      yield batch;
      [batch, size] = [[], 0];
    }
    batch.push(transaction);
    size += transaction.raw.length;
  }
  if (batch.length > 0) yield batch;
}
