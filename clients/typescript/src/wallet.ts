/**
 * Paying on a network that has an owner: sign a draft, have a sponsor endorse it, and submit it.
 *
 * A draft is stamped by its sponsor's clock, and signed again whenever that asks for another stamp. Until its endorsement has
 * come back nothing has been submitted, so that makes no second payment.
 */

import { sleep } from "./clock.js";
import {
  Misdated,
  NodeError,
  Outdated,
  Rejected,
  type TidewireError,
  Unavailable,
  Unconfirmed,
  Voided,
} from "./errors.js";
import { Merging } from "./merging.js";
import type { Signer } from "./signer.js";
import { type Denial, REQUEST_BYTES_MAX, REQUEST_DRAFTS_MAX, Sponsor } from "./sponsor.js";
import { SUBMIT_FRESH, type Submitter } from "./submitter.js";
import { type Bytes, envelope, fromHex, hex, PAYER_SIZE, stampOf, Transaction } from "./transaction.js";

const [REST_MIN_MS, REST_MAX_MS] = [100, 2000];
/** A sponsor takes stamps up to 2 s ahead, and its clock may be put back a little between two requests. */
const LEAD_MS = 1900;
/** For a sponsor that does not say what its nodes allow. */
const MAX_CLOCK_ERROR_MS = 120_000;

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
    /** For how long an endorsement may be kept from its caller: half of what nodes allow. */
    readonly keepsForMs: number,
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
  /** The number of the last that was asked. */
  sponsor = 0;

  /** It keeps copies, since the caller may fill its buffers again. */
  constructor({ terms, parents = [] }: Payment) {
    const plain = envelope(terms, parents, 0);
    this.terms = plain.subarray(plain.length - terms.byteLength);
    this.parents = [...parents];
    this.size = 4 + plain.length + PAYER_SIZE;
  }

  get transaction(): Transaction {
    if (this.result instanceof Transaction) return this.result;
    throw this.result;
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

  /**
   * Ends once the submitter has its result. If the grant is void it signs again, and a ledger may see both.
   *
   * It also does if nodes refuse its sponsor's time, and none can hold the transaction.
   */
  async pay(submitter: Submitter, terms: Uint8Array, parents: readonly string[] = []): Promise<Transaction> {
    const copy = new Order({ terms, parents });
    let [voided, deadline]: [Voided?, number?] = [];
    for (let [restMs, tries] = [REST_MIN_MS, 1]; ; tries++, restMs = Math.min(2 * restMs, REST_MAX_MS)) {
      const order = new Order(copy);
      try {
        await this.#endorse([order]);
        await (await submitter[SUBMIT_FRESH](order.transaction)).result;
        return order.transaction;
      } catch (error) {
        if (error instanceof Voided || error instanceof Outdated) this.#passOver(order.sponsor);
        if (error instanceof Unconfirmed && !(error instanceof Misdated)) throw error;
        if (error instanceof Voided) voided = error;
        deadline ??= performance.now() + this.#patienceMs;
        const isOver = performance.now() >= deadline && tries >= this.#sponsors.length;
        // After a void, any other error would say that nothing was sent.
        if (!(error instanceof Voided || error instanceof Misdated) || isOver) throw voided ?? error;
      }
      await sleep(restMs);
    }
  }

  /** The transaction for `submitTransaction`. Its ID can be a parent at once. It throws `Rejected` or `Unavailable`. */
  async endorse(terms: Uint8Array, parents: readonly string[] = []): Promise<Transaction> {
    const order = new Order({ terms, parents });
    await this.#endorse([order]);
    return order.transaction;
  }

  /**
   * The same for many, in few requests. Submit them at once.
   *
   * It returns before the first is half as old as nodes allow. Those that a limit has held up so long are `Unavailable`.
   */
  async endorseAll(payments: Iterable<Payment>): Promise<(Transaction | TidewireError)[]> {
    const orders = Array.from(payments, (it) => new Order(it));
    await this.#endorse(orders);
    return orders.flatMap((it) => it.result ?? []);
  }

  /** Gives each its result. */
  async #endorse(orders: Order[]): Promise<void> {
    const count = this.#sponsors.length;
    let [open, number, servedAt, restMs, failures] = [orders, this.#preferred, performance.now(), REST_MIN_MS, 0];
    for (let dueAt = Number.POSITIVE_INFINITY; open.length > 0 && performance.now() < dueAt;) {
      const waitMaxMs = Math.min(servedAt + this.#patienceMs, dueAt) - performance.now();
      const keepsForMs = await this.#offer(this.#sponsors[number] as Merging, open, waitMaxMs);
      for (const order of open) order.sponsor = number;
      if (open.some((it) => it.result instanceof Transaction)) dueAt = Math.min(dueAt, performance.now() + keepsForMs);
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
    for (const it of open)
      it.result = new Unavailable(`${it.words}, and the others must be submitted before they grow too old`);
  }

  #passOver(number: number): number {
    const next = (number + 1) % this.#sponsors.length;
    if (this.#preferred === number) this.#preferred = next;
    return next;
  }

  /** Asks one sponsor for as many as one request holds. Returns for how long those that it has endorsed keep. */
  async #offer(requests: Merging, orders: Order[], waitMaxMs: number): Promise<number> {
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
      if (signed.length === 0) return 0;
      const drafts = signed.map(([, draft]) => draft);
      const { timeMs, results } = await requests.endorse(drafts, (body) => this.#signer.signRequest(known.key, body));
      this.#known.set(sponsor, new Known(known.key, timeMs, known.keepsForMs));
      for (const [at, result] of results.entries()) signed[at]?.[0].note(sponsor, result);
      return known.keepsForMs;
    } catch (error) {
      if (!(error instanceof NodeError)) throw error;
      // It may have a new key, or be another behind the same address.
      this.#known.delete(sponsor);
      for (const order of orders)
        order.note(sponsor, { code: error.isFinal ? "refused" : "unavailable", detail: error.message });
      return 0;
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
    return new Known(fromHex(status.key), status.time_ms, (status.max_clock_error_ms ?? MAX_CLOCK_ERROR_MS) / 2);
  }
}
