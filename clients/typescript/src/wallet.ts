/**
 * Paying on a network that has an owner: sign a draft, have a sponsor endorse it, and submit it.
 *
 * A draft is stamped by its sponsor's clock, and signed again whenever that asks for another stamp. Until its endorsement has
 * come back nothing has been submitted, so that makes no second payment.
 */

import { sleep } from "./clock.js";
import { NodeError, Rejected, type TidewireError, Unavailable, Voided } from "./errors.js";
import { Merging } from "./merging.js";
import type { Signer } from "./signer.js";
import { type Denial, REQUEST_BYTES_MAX, REQUEST_DRAFTS_MAX, Sponsor } from "./sponsor.js";
import type { Submitter } from "./submitter.js";
import { type Bytes, envelope, fromHex, hex, PAYER_SIZE, stampOf, Transaction } from "./transaction.js";

const [REST_MIN_MS, REST_MAX_MS] = [100, 2000];
/** A sponsor takes stamps up to 2 s ahead, and its clock may be put back a little between two requests. */
const LEAD_MS = 1900;

export interface Payment {
  /** Any bytes. They need a serial number: equal terms may become one transaction, and one payment may become two. */
  terms: Uint8Array;
  parents?: readonly string[];
}

/** A sponsor's key, and what its clock read at some moment. */
class Known {
  readonly #heardAt = performance.now();

  constructor(
    readonly key: Bytes,
    readonly timeMs: number,
  ) {}

  get nowMs(): number {
    return Math.floor(this.timeMs + performance.now() - this.#heardAt);
  }
}

/** A payment that is to be endorsed. */
class Order {
  readonly terms: Bytes;
  readonly parents: string[];
  /** In a request. */
  readonly size: number;
  advisedMs = 0;
  /** By how many sponsors in a row. */
  refusals = 0;
  isHeldUp = false;
  words = "it was not its turn";
  result: Transaction | TidewireError | undefined;

  /** It keeps copies, since the caller may fill its buffers again. */
  constructor({ terms, parents = [] }: Payment) {
    const plain = envelope(terms, parents, 0);
    this.terms = plain.subarray(plain.length - terms.byteLength);
    this.parents = [...parents];
    this.size = 4 + plain.length + PAYER_SIZE;
  }

  get earliestMs(): number {
    return Math.max(this.advisedMs, ...this.parents.map(stampOf));
  }

  note({ url }: Sponsor, answer: Transaction | Denial): void {
    if (answer instanceof Transaction) {
      this.result = answer;
      return;
    }
    this.words = `${url}: ${(answer.detail ?? answer.code).replace(`${url}: `, "")}`;
    this.refusals = answer.code === "refused" ? this.refusals + 1 : 0;
    this.isHeldUp = answer.code !== "later";
    this.advisedMs = answer.stamp_ms ?? 0;
  }
}

/**
 * One payer, and its sponsors, between which it fails over.
 *
 * It gives up once it has tried every sponsor, and none has endorsed anything for `patienceMs`, 30 s by default.
 */
export class Wallet {
  readonly #signer: Signer;
  readonly #sponsors: Merging[];
  readonly #patienceMs: number;
  readonly #known = new Map<Sponsor, Known>();
  #preferred = 0;

  constructor(signer: Signer, sponsors: readonly (Sponsor | string)[], { patienceMs = 30_000 } = {}) {
    if (!Array.isArray(sponsors) || sponsors.length === 0)
      throw new RangeError('give an array of one or more sponsors, such as ["127.0.0.1:7410"]');
    this.#signer = signer;
    this.#sponsors = sponsors.map((it) => new Merging(typeof it === "string" ? new Sponsor(it) : it));
    this.#patienceMs = patienceMs;
  }

  /** Ends once the submitter has its result. If the grant is void it signs again, and a ledger may see both. */
  async pay(submitter: Submitter, terms: Uint8Array, parents: readonly string[] = []): Promise<Transaction> {
    const [copy, deadline] = [new Order({ terms, parents }), performance.now() + this.#patienceMs];
    let voided: Voided | undefined;
    for (let restMs = REST_MIN_MS; ; restMs = Math.min(2 * restMs, REST_MAX_MS)) {
      // After a void, the sponsors' error would say that nothing was sent.
      const transaction = await this.endorse(copy.terms, copy.parents).catch((error) =>
        Promise.reject(voided ?? error),
      );
      const number = this.#preferred;
      try {
        await (await submitter.submitTransaction(transaction)).result;
        return transaction;
      } catch (error) {
        if (!(error instanceof Voided) || performance.now() >= deadline) throw error;
        voided = error;
      }
      this.#passOver(number);
      await sleep(restMs);
    }
  }

  /** The transaction for `submitTransaction`. Its ID can be a parent at once. It throws `Rejected` or `Unavailable`. */
  async endorse(terms: Uint8Array, parents: readonly string[] = []): Promise<Transaction> {
    const [result] = await this.endorseAll([{ terms, parents }]);
    if (result instanceof Transaction) return result;
    throw result;
  }

  /** The same for many, in few requests. Submit them within two minutes of their stamps. */
  async endorseAll(payments: Iterable<Payment>): Promise<(Transaction | TidewireError)[]> {
    const [orders, count] = [Array.from(payments, (it) => new Order(it)), this.#sponsors.length];
    let [open, number, servedAt, restMs, failures] = [orders, this.#preferred, performance.now(), REST_MIN_MS, 0];
    while (open.length > 0) {
      await this.#offer(this.#sponsors[number] as Merging, open, servedAt + this.#patienceMs - performance.now());
      if (open.some((it) => it.result)) [servedAt, restMs, failures] = [performance.now(), REST_MIN_MS, 0];
      open = open.filter((it) => !it.result);
      const idleMs = performance.now() - servedAt;
      if (!open.some((it) => it.isHeldUp) && idleMs <= Math.max(this.#patienceMs, REST_MAX_MS)) continue;
      number = this.#passOver(number);
      const hasTriedAll = ++failures % count === 0;
      for (const order of open) {
        order.isHeldUp = false;
        if (order.refusals >= count) order.result = new Rejected(`no sponsor will endorse the payment: ${order.words}`);
        else if (hasTriedAll && idleMs >= this.#patienceMs)
          order.result = new Unavailable(`no sponsor has endorsed the payment in time: ${order.words}`);
      }
      open = open.filter((it) => !it.result);
      if (open.length === 0 || !hasTriedAll) continue;
      await sleep(restMs * (1 + Math.random() / 2));
      restMs = Math.min(2 * restMs, REST_MAX_MS);
    }
    return orders.flatMap((it) => it.result ?? []);
  }

  #passOver(number: number): number {
    const next = (number + 1) % this.#sponsors.length;
    if (this.#preferred === number) this.#preferred = next;
    return next;
  }

  /** Asks one sponsor for as many as one request holds. */
  async #offer(requests: Merging, orders: Order[], waitMaxMs: number): Promise<void> {
    const { sponsor } = requests;
    try {
      const known = this.#known.get(sponsor) ?? (await this.#meet(sponsor));
      const firstMs = orders.reduce((least, it) => Math.min(least, it.earliestMs), Number.POSITIVE_INFINITY);
      const waitMs = firstMs - known.nowMs - LEAD_MS;
      if (waitMs > Math.max(waitMaxMs, REST_MAX_MS))
        throw new NodeError(`the earliest stamp that it or a parent allows is ${Math.round(waitMs / 1000)} s away`);
      if (waitMs > 0) await sleep(waitMs);
      const { nowMs } = known;
      const signed = await this.#sign(
        orders.filter((it) => it.earliestMs <= Math.max(firstMs, nowMs + LEAD_MS)),
        nowMs,
      );
      if (signed.length === 0) return;
      const drafts = signed.map(([, draft]) => draft);
      const { timeMs, results } = await requests.endorse(drafts, (body) => this.#signer.signRequest(known.key, body));
      this.#known.set(sponsor, new Known(known.key, timeMs));
      for (const [at, result] of results.entries()) signed[at]?.[0].note(sponsor, result);
    } catch (error) {
      if (!(error instanceof NodeError)) throw error;
      // It may have a new key, or be another behind the same address.
      this.#known.delete(sponsor);
      for (const order of orders)
        order.note(sponsor, { code: error.isFinal ? "refused" : "unavailable", detail: error.message });
    }
  }

  async #sign(orders: Order[], nowMs: number): Promise<[Order, Bytes][]> {
    let size = 0;
    const fitting = orders.slice(0, REQUEST_DRAFTS_MAX).filter((it, at) => {
      size += it.size;
      return at === 0 || size <= REQUEST_BYTES_MAX;
    });
    const sign = async (order: Order): Promise<[Order, Bytes][]> => {
      try {
        return [[order, await this.#signer.draft(order.terms, order.parents, Math.max(nowMs, order.advisedMs))]];
      } catch (error) {
        if (!(error instanceof RangeError)) throw error;
        order.result = new Rejected(error.message);
        return [];
      }
    };
    return (await Promise.all(fitting.map(sign))).flat();
  }

  async #meet(sponsor: Sponsor): Promise<Known> {
    const status = await sponsor.status();
    if (status.network_id !== hex(this.#signer.networkId))
      throw new NodeError("it serves a network of another name or owner", 400);
    return new Known(fromHex(status.key), status.time_ms);
  }
}
