/**
 * Getting payments relayed, so that a chain reaches a node in its order: one batch at a time, or a few on one stream while all goes well.
 *
 * Every try sends the same bytes, to whichever node, so nothing that a submitter does can double a payment.
 */

import { Resending } from "./ancestors.js";
import { Uplink } from "./batches.js";
import { Clock, STATUS_TIMEOUT_MS, sleep } from "./clock.js";
import { NodeError, Outdated, Rejected, Voided } from "./errors.js";
import { countHolders } from "./holders.js";
import type { Node, Verdict } from "./node.js";
import { Outbox } from "./outbox.js";
import { Paces } from "./paces.js";
import { Pending, type Setback, type Submission } from "./pending.js";
import { Recent } from "./recent.js";
import { AGE_MAX, Room } from "./room.js";
import { Rotation } from "./rotation.js";
import { Stamps } from "./stamps.js";
import { type Bytes, envelope, stampIn, Transaction } from "./transaction.js";

const DEAD_ENDS_MAX = 100_000;
/** While one node takes payments, another has only so long to show that it is there. */
const GLANCE_TIMEOUT_MS = 700;
/** A node that has taken payments so lately, and was left only for a limit or a parent, is better than one that has not caught up. */
const SERVING_LIFE_MS = 5000;
const POLL_MS = 10;
const DOUBTFUL_IN_TURN = 4;
const RESTAMPS_MAX = 12;
/** A browser would not send a request whose header the node or its proxy has not allowed. */
const MAY_SEND_A_TAG = "process" in globalThis;

/** For a wallet. The package does not export it. */
export const SUBMIT_FRESH = Symbol();

type DeadEnd = typeof Rejected | typeof Outdated;

export interface SubmitterOptions {
  /** By default a payment is sent until a second node has it. A network of one has to be content with `"accepted"`. */
  until?: "relayed" | "accepted";
  /** So many of the nodes must accept it themselves. Over 1, that replaces a peer's word. */
  copies?: number;
  /** A payment is given up once every node has been tried, and nothing ahead of it has got through for so long. A minute by default. */
  patienceMs?: number;
}

/** Sends payments in batches, and to the next node whenever one will not serve. */
export class Submitter {
  readonly #nodes: Rotation;
  readonly #untilRelayed: boolean;
  readonly #copies: number;
  readonly #tag = MAY_SEND_A_TAG ? crypto.getRandomValues(new BigUint64Array(1))[0]?.toString(16) : "";
  readonly #patienceMs: number;
  readonly #outbox = new Outbox();
  readonly #clock = new Clock();
  readonly #stamps = new Stamps();
  readonly #uplink = new Uplink();
  /** What will never spread, and what its children end with. */
  readonly #deadEnds = new Recent<string, DeadEnd | false>(DEAD_ENDS_MAX);
  readonly #pending = new Map<string, Pending>();
  readonly #room = new Room();
  #isSending = false;
  #doubtfulTurnAt = 0;
  readonly #paces = new Paces();
  #answering: Node | undefined;
  #serving: Node | undefined;
  /** Those that have not answered their last try. */
  readonly #silent = new Set<Node>();
  readonly #unasked = new Set<Node>();
  /** The last to have accepted something. */
  #taker: Node | undefined;
  #servedAt = Number.NEGATIVE_INFINITY;

  constructor(nodes: readonly (Node | string)[], options: SubmitterOptions = {}) {
    const { until = "relayed", copies = 1, patienceMs = 60_000 } = options;
    if (until !== "relayed" && until !== "accepted") throw new RangeError('`until` must be "relayed" or "accepted"');
    this.#nodes = new Rotation(nodes);
    this.#answering = this.#nodes.current;
    if (!(copies >= 1 && copies <= new Set(this.#nodes.all.map((it) => it.url)).size))
      throw new RangeError("`copies` must be from 1 to the number of nodes");
    this.#copies = copies;
    this.#untilRelayed = until === "relayed" && copies === 1;
    this.#patienceMs = patienceMs;
  }

  /**
   * Each call is a payment. It waits to learn the time, and while 20,000 payments or 32 MiB are on their way.
   *
   * Once some have grown too old in its queue, it takes only as many as get through in time.
   */
  async submit(payload: Uint8Array, parents: readonly string[] = []): Promise<Submission> {
    const draft = envelope(payload, parents, 0);
    // Its stamp must not age while it waits.
    await this.#room.take(draft.length, { forANewStamp: true });
    try {
      return this.#enqueue(await this.#stamp(draft), { isNew: true });
    } catch (error) {
      this.#room.giveBack(draft.length);
      throw error;
    }
  }

  /** For a wallet that must survive its own crash: save the transaction's `raw`, and then submit it. */
  async wrap(payload: Uint8Array, parents: readonly string[] = []): Promise<Transaction> {
    return this.#stamp(envelope(payload, parents, 0));
  }

  /** The draft is a copy, made before anything is awaited, since the caller may fill its buffer again. */
  #stamp(draft: Bytes): Transaction | Promise<Transaction> {
    const nowMs = this.#clock.knownMs;
    if (nowMs !== undefined) return this.#stamps.stamp(draft, nowMs);
    return this.#clock.askedMs(this.#nodes.all, this.#patienceMs).then((it) => this.#stamps.stamp(draft, it));
  }

  /** It may have been sent before, so it is `Rejected` only if it is invalid, or a parent was rejected. */
  async submitTransaction(transaction: Transaction): Promise<Submission> {
    const copy = await Transaction.parse(transaction.raw);
    await this.#room.take(copy.raw.length, { forANewStamp: false });
    return this.#enqueue(copy, { isNew: false });
  }

  /** The same for a transaction that was never sent before. */
  async [SUBMIT_FRESH](transaction: Transaction): Promise<Submission> {
    const copy = await Transaction.parse(transaction.raw);
    await this.#room.take(copy.raw.length, { forANewStamp: false });
    return this.#enqueue(copy, { isNew: false, isFresh: true });
  }

  #enqueue(transaction: Transaction, { isNew, isFresh = false }: { isNew: boolean; isFresh?: boolean }): Submission {
    const repeated = this.#pending.get(transaction.id);
    if (repeated) {
      this.#room.giveBack(transaction.raw.length);
      [repeated.isNew, repeated.isFresh] = [false, false];
      return repeated.submission;
    }
    if (this.#deadEnds.get(transaction.id)) this.#deadEnds.set(transaction.id, false);
    const pending = new Pending(transaction, this.#newDeadline(), isNew);
    pending.isFresh = isFresh;
    this.#pending.set(transaction.id, pending);
    if (!this.#isSending) void this.#run();
    return pending.submission;
  }

  async #run(): Promise<void> {
    this.#isSending = true;
    while (this.#pending.size > 0) {
      const [node, batch] = [this.#nodes.current, this.#nextBatch()];
      if (batch.length === 0) {
        await sleep(POLL_MS);
      } else if (this.#mayWaitItsTurn(node, batch) || !(await this.#offer(node, batch))) {
        this.#uplink.hangUp();
        this.#nodes.advance();
      }
    }
    this.#uplink.hangUp();
    this.#isSending = false;
  }

  /** For several copies, every batch goes beyond one node. So those that have been silent come last. */
  #mayWaitItsTurn(node: Node, [first]: Pending[]): boolean {
    const isBetter = (other: Node) => !this.#silent.has(other) && !first?.wasTriedAt(other);
    return this.#copies > 1 && this.#silent.has(node) && this.#nodes.others.some(isBetter);
  }

  /** Returns whether to stay with this node. */
  async #offer(node: Node, batch: Pending[]): Promise<boolean> {
    const isThere = await this.#attempt(node, batch, () => this.#isThere(node, batch));
    const isSound = isThere && (await this.#send(node, batch));
    node.keepsConnections = isSound || this.#serving === node;
    const hasAnswered = isThere && this.#answering === node;
    // A balancer that takes turns may give every short question to a sound node, and every batch to a silent one.
    if (isThere && !hasAnswered && this.#silent.has(node) && !this.#unasked.delete(node)) this.#unasked.add(node);
    if (hasAnswered) this.#silent.delete(node);
    else this.#silent.add(node);
    return isSound;
  }

  async #attempt(node: Node, batch: Pending[], step: () => Promise<boolean>): Promise<boolean> {
    try {
      return await step();
    } catch (error) {
      const trouble = NodeError.of(error);
      const unfinished = batch.filter((it) => this.#pending.get(it.transaction.id) === it);
      this.#answering = trouble.status ? node : undefined;
      this.#tryLater(
        node,
        unfinished.map((it) => [it, setbackOf(trouble)]),
      );
      return false;
    }
  }

  /** Also sends what may run ahead of its answers, up to the first refusal. Returns whether to stay with this node. */
  async #send(node: Node, first: Pending[]): Promise<boolean> {
    const [tag, untilRelayed] = [this.#tagFor(first), this.#untilRelayed];
    const flights: (() => Promise<boolean>)[] = [];
    let [next, isSound] = [first, true];
    do {
      const [batch, unjudged] = [next, new Set(next.filter((it) => !it.wasJudged))];
      for (const pending of batch) [pending.wasJudged, pending.isUnderWay] = [true, true];
      if (batch.length > 0) {
        const answers =
          this.#copies > 1
            ? this.#uplink.beginCopy(node, batch, tag)
            : this.#uplink.begin(node, batch, { untilRelayed, tag, isFirst: flights.length === 0 });
        flights.push(() => this.#attempt(node, batch, () => this.#takeAnswers(node, batch, unjudged, answers)));
      } else if (!(await flights.shift()?.())) {
        isSound = false;
      }
      next = isSound && flights.length > 0 && this.#uplink.hasRoom(flights.length) ? this.#nextBatch() : [];
      if (this.#tagFor(next) !== tag) next = [];
    } while (flights.length > 0);
    return isSound;
  }

  /** New payments need the tag, and what another client may be sending as new must go without. */
  #tagFor(batch: Pending[]): string {
    if (!this.#tag || !batch.some((it) => it.isNew)) return "";
    return batch.every((it) => it.isNew) ? this.#tag : `${this.#tag}/${batch.map((it) => Number(it.isNew)).join("")}`;
  }

  #nextBatch(): Pending[] {
    return this.#uplink.firstBatch(this.#worthSending());
  }

  /** Ends the others. They would use up a customer's allowance, while those behind them grew too old in turn. */
  *#worthSending(): Generator<Pending> {
    const oldestMs = this.#clock.stampOfAge(AGE_MAX);
    for (const pending of this.#due()) {
      const parent = pending.parents.find((id) => this.#deadEnds.get(id));
      const ParentsEnd = parent && this.#deadEnds.get(parent);
      if (ParentsEnd) {
        this.#endUnspread(pending, ParentsEnd, `its parent ${parent} was ${ParentsEnd.name.toLowerCase()}`);
      } else if (pending.isNew && !pending.wasJudged && stampIn(pending.transaction.raw) < oldestMs) {
        this.#room.noteOutdated();
        this.#endUnspread(
          pending,
          Outdated,
          "it has grown too old while it waited to be sent. Submit the payload anew",
        );
      } else {
        yield pending;
      }
    }
  }

  /** Parents first. A child rests while its parent does, or each link would add a rest. At a limit, none overtakes another. */
  *#due(): Generator<Pending> {
    const [now, given, children] = [performance.now(), new Set<string>(), new Map<string, Pending[]>()];
    for (const next of this.#inTurn(now)) {
      if (next.dueAt > now && next.isLimited) return;
      const ready = next.dueAt > now ? [] : [next];
      for (const pending of ready) {
        const parent = pending.parents.find((id) => this.#pending.get(id)?.isUnderWay === false && !given.has(id));
        if (parent) {
          if (!children.get(parent)?.push(pending)) children.set(parent, [pending]);
          continue;
        }
        yield pending;
        given.add(pending.transaction.id);
        for (const child of children.get(pending.transaction.id) ?? []) ready.push(child);
      }
    }
  }

  /** Orphans and the stale may never get through, so all but a few a second take only the allowance that the others leave. */
  *#inTurn(now: number): Generator<Pending> {
    const doubtful: Pending[] = [];
    const places = now >= this.#doubtfulTurnAt ? DOUBTFUL_IN_TURN : 0;
    for (const pending of this.#pending.values()) {
      if (pending.isUnderWay) continue;
      if (!this.#isDoubtful(pending) || (pending.dueAt <= now && doubtful.push(pending) <= places)) yield pending;
    }
    yield* doubtful.slice(places);
  }

  /** A parent that has been submitted since no longer counts. */
  #isDoubtful(pending: Pending): boolean {
    if (pending.missing.length > 0) pending.missing = pending.missing.filter((id) => !this.#pending.has(id));
    return pending.missing.length > 0 || pending.seemedTooOld;
  }

  /** A batch has long to be answered, so a node that has not answered the last one is first asked something short. */
  async #isThere(node: Node, batch: readonly Pending[]): Promise<boolean> {
    if (node === this.#answering || (this.#unasked.has(node) && !this.#serving)) return true;
    // It has answered in vain. A balancer that takes turns may give each question to the very node that would serve.
    if (batch[0]?.wasInVainAt(node) && !this.#silent.has(node) && !this.#serving) return true;
    const idleMs = performance.now() - this.#servedAt;
    try {
      const isServed = this.#serving === this.#taker && this.#taker !== node && idleMs < SERVING_LIFE_MS;
      const hasAParentOnItsWay = (it: Pending) => it.parents.some((id) => this.#pending.has(id));
      const isHeld = isServed && batch[0]?.isLimited && 2 * batch.filter(hasAParentOnItsWay).length >= batch.length;
      if (isHeld && !this.#paces.isWorthAMove(this.#serving, node)) {
        throw new NodeError(`${node.url} may lack the newest parents, which another node has taken up to a limit`);
      }
      const status = await node.status(idleMs < GLANCE_TIMEOUT_MS ? GLANCE_TIMEOUT_MS : STATUS_TIMEOUT_MS);
      if (this.#hasABetterThan(node) && !status.caught_up) throw new NodeError(`${node.url} has not caught up`);
      return true;
    } catch (error) {
      const trouble = NodeError.of(error);
      if (trouble.status && trouble.status < 500) return true;
      this.#tryLater(
        node,
        Array.from(this.#due(), (it) => [it, { ...setbackOf(trouble), obstacle: "unsent" }]),
      );
      return false;
    }
  }

  /** Whether the last node still takes payments, or has yet to be offered some that it may take. */
  #hasABetterThan(unready: Node): boolean {
    if (!this.#untilRelayed || (this.#serving ?? unready) === unready) return false;
    const waiting = [...this.#pending.values()];
    const hasUntried = waiting.some((it) => it.isUntried) && !waiting.some((it) => it.isLimited);
    return hasUntried || performance.now() - this.#servedAt < SERVING_LIFE_MS;
  }

  /** Returns whether to stay with this node. */
  async #takeAnswers(
    node: Node,
    batch: Pending[],
    unjudged: Set<Pending>,
    answers: () => Promise<[Pending, Verdict][]>,
  ): Promise<boolean> {
    this.#serving = undefined;
    for (const pending of batch) pending.isUnderWay = false;
    const verdicts = await answers().catch((error) => {
      for (const pending of NodeError.of(error).isFinal ? unjudged : []) pending.wasJudged = false;
      throw error;
    });
    for (const [pending, { code, limit }] of verdicts) {
      if (limit || (pending.isFresh && code === "clock")) pending.wasJudged = !unjudged.has(pending);
    }
    if (verdicts.some(([, it]) => it.code === "accepted")) this.#taker = node;
    const reached = verdicts.find(([, it]) => it.limit)?.[1].limit;
    if (reached)
      this.#paces.note(node, reached, batch.reduce((sum, it) => sum + it.transaction.raw.length, 0) / batch.length);
    const own: [Pending, Verdict][] = [];
    for (const [pending, verdict] of verdicts) {
      if (verdict.taken && pending.isNew && unjudged.has(pending)) {
        await this.#giveWay(pending, verdict);
        continue;
      }
      own.push([pending, verdict]);
    }
    const answered = this.#settle(own);
    const resending = new Resending(node, this.#uplink, this.#outbox, this.#patienceMs);
    const judged = new Set(answered.flatMap(([it, { limit }]) => (limit ? [] : it.transaction.id)));
    const isUnjudged = (id: string) => !judged.has(id);
    let hasGained = false;
    try {
      hasGained = await resending.restore(answered.flatMap(([, { missing = [] }]) => missing).filter(isUnjudged));
      await resending.confirm(
        answered.flatMap(([it, { relayed }]) => (relayed ? it.parents : [])).filter(isUnjudged),
        (id) => this.#needsReceipt(id),
      );
      this.#answering = node;
    } catch {
      // That is no refusal of the batch, some of which the node may have accepted.
      this.#answering = undefined;
    }
    for (const pending of resending.timeWellSpentMs > 0 ? this.#pending.values() : []) {
      pending.deadline = Math.min(pending.deadline + resending.timeWellSpentMs, this.#newDeadline());
    }
    const unsettled = this.#settle(answered);
    for (const [pending, { limit, missing = [] }] of unsettled) {
      if (!limit && (pending.missing.length > 0 || pending.seemedTooOld))
        this.#doubtfulTurnAt = performance.now() + 1000;
      if (!limit) pending.missing = hasGained ? [] : missing;
    }
    if (unsettled.every(([, it]) => it.limit || it.code === "missing_parents")) this.#serving = node;
    // A try counts only if the next is at another node, or a round could end with one untried.
    const mayGoOn = unsettled.every(([it, { code }]) => hasGained && code === "missing_parents" && !it.hadAFreeTry);
    if (this.#answering === node && mayGoOn) {
      for (const [pending] of unsettled) pending.hadAFreeTry = true;
      return true;
    }
    for (const [{ transaction }, verdict] of unsettled) resending.noteStamp(transaction, verdict);
    const tooOld = await this.#clock.tooOld(resending.tooOld, this.#nodes.all);
    this.#tryLater(
      node,
      unsettled.map(([it, verdict]) => [it, setbackIn(node, verdict, tooOld.has(it.transaction.id))]),
    );
    return false;
  }

  /** Another client has made the same bytes, for a payment of its own. They stay good as a parent. */
  async #giveWay(pending: Pending, { relayed = true }: Verdict): Promise<void> {
    const taken = pending.transaction;
    this.#outbox.keep(taken, { isUnconfirmed: !relayed });
    pending.wasJudged = false;
    if (++pending.restamps > RESTAMPS_MAX) {
      return this.#finish(pending, new Outdated("other clients keep making the same bytes. Submit the payload anew"));
    }
    // Its rivals stamp anew too.
    const stampMs = taken.createdMs + 1 + Math.random() * 2 ** pending.restamps;
    pending.restamp(await this.#stamps.stamp(taken.raw.slice(), stampMs));
    this.#pending.delete(taken.id);
    this.#pending.set(pending.transaction.id, pending);
  }

  #newDeadline(): number {
    return performance.now() + this.#patienceMs;
  }

  /** Returns those that are still without a result. */
  #settle(answered: [Pending, Verdict][]): [Pending, Verdict][] {
    let isFirst = true;
    return answered.filter(([pending, { code, detail, relayed = true }]) => {
      const isStored =
        code === "accepted" && (this.#copies === 1 || countHolders(pending.holders.values()) >= this.#copies);
      if (isStored && relayed && this.#areConfirmed(pending.parents)) {
        if (isFirst) this.#renewPatienceBehind(pending);
        isFirst = false;
        this.#room.noteServed(() => this.#clock.age(pending.transaction.createdMs));
        this.#finish(pending);
      } else if (code === "invalid" && !pending.wasAccepted) {
        this.#endUnspread(pending, Rejected, detail);
      } else if (code === "void") {
        this.#finish(pending, new Voided(detail));
      }
      return this.#pending.has(pending.transaction.id);
    });
  }

  /** An OK speaks for the ancestors too, but a peer's receipt does not. */
  #areConfirmed(parents: string[]): boolean {
    return !this.#untilRelayed || !parents.some((id) => this.#pending.has(id) || this.#needsReceipt(id));
  }

  /** No peer waits for a parent that has expired. */
  #needsReceipt(id: string): boolean {
    return this.#outbox.isUnconfirmed(id) && !this.#clock.hasExpired(Number.parseInt(id.slice(0, 16), 16));
  }

  /** Only so many are ahead of each, so each still ends in time. */
  #renewPatienceBehind(served: Pending): void {
    this.#servedAt = performance.now();
    let isBehind = false;
    for (const pending of this.#pending.values()) {
      isBehind ||= pending === served;
      if (isBehind) pending.deadline = this.#servedAt + this.#patienceMs;
    }
  }

  #tryLater(node: Node, failures: [Pending, Setback][]): void {
    const [jitter, nodes] = [1 + Math.random() / 2, new Set(this.#nodes.all).size];
    for (const [pending, setback] of failures) {
      // Parents go first, so what is ahead of it at a limit may have been submitted after it.
      if (setback.obstacle === "limited" && !this.#isDoubtful(pending))
        pending.deadline = Math.max(pending.deadline, this.#servedAt + this.#patienceMs);
      const error = pending.note(node, setback, nodes, jitter);
      if (error) this.#finish(pending, error);
      else if (pending.wasAccepted) this.#outbox.keep(pending.transaction, { isUnconfirmed: true });
    }
  }

  #endUnspread(pending: Pending, End: DeadEnd, words: string | undefined): void {
    this.#deadEnds.set(pending.transaction.id, End);
    this.#finish(pending, new End(words));
  }

  /** Nothing enters the outbox while it can still be rejected. */
  #finish(pending: Pending, error?: Error): void {
    const { transaction } = pending;
    if (error instanceof Rejected) this.#deadEnds.set(transaction.id, Rejected);
    // No child waits for a void parent, so that needs no receipt.
    const isUnconfirmed = error !== undefined && !(error instanceof Voided);
    if (!this.#deadEnds.get(transaction.id)) this.#outbox.keep(transaction, { isUnconfirmed });
    this.#pending.delete(transaction.id);
    this.#room.giveBack(transaction.raw.length);
    pending.finish(error);
  }
}

function setbackOf({ isFinal, message, retryAfterMs }: NodeError): Setback {
  return { obstacle: isFinal ? "refused" : "other", words: message, retryAfterMs };
}

function setbackIn(node: Node, { code, detail = code, limit }: Verdict, isTooOld: boolean): Setback {
  if (code === "accepted") {
    const words = `${node.url}: it was accepted, but no second node is known to have it and its parents`;
    return { obstacle: "unrelayed", words };
  }
  const words = `${node.url}: ${detail}`;
  if (limit) return { obstacle: "limited", words, retryAfterMs: limit.retry_after_ms };
  if (isTooOld) return { obstacle: "too old", words };
  return { obstacle: code === "clock" ? "misdated" : "other", words };
}
