/** The time to stamp by. What is stamped by a wrong clock can expire when that is put right. */

import { NodeError, Rejected, Unavailable } from "./errors.js";
import type { Node } from "./node.js";

export const STATUS_TIMEOUT_MS = 5000;
const REFRESH_AFTER_MS = 30_000;
/** A node that has caught up has heard from its peers within this time. Any other closes a silent link within three times that. */
const PEERS_WORD_LIFE_MS = 4000;
const DRIFT_MAX_MS = 1000;
const REST_MS = 1000;

/** A node's time, and this machine's two clocks when it came. */
class Reading {
  readonly steady = performance.now();
  readonly wall = Date.now();

  constructor(
    readonly timeMs: number,
    readonly errorMaxMs: number,
    readonly ttlMs: number,
  ) {}

  /** The monotonic clock halts while the machine sleeps, and the system's does not. */
  get stillCounts(): boolean {
    return Math.abs(Date.now() - this.wall - (performance.now() - this.steady)) <= DRIFT_MAX_MS;
  }

  get nowMs(): number {
    return this.timeMs + performance.now() - this.steady;
  }
}

/** Counts on from a node's time, once a second clock has confirmed that. */
export class Clock {
  #reading: Reading | undefined;
  #asking: Promise<Reading> | undefined;

  /** The time, unless a node has to be asked for it. */
  get knownMs(): number | undefined {
    const reading = this.#reading;
    if (!reading || this.#asking) return undefined;
    const ageMs = performance.now() - reading.steady;
    const isFresh = ageMs <= REFRESH_AFTER_MS && Math.abs(Date.now() - reading.wall - ageMs) <= DRIFT_MAX_MS;
    return isFresh ? reading.timeMs + ageMs : undefined;
  }

  async askedMs(nodes: readonly Node[], patienceMs: number): Promise<number> {
    const reading = this.#reading;
    this.#asking ??= this.#keepAsking(nodes, reading?.stillCounts ? 0 : patienceMs).finally(() => {
      this.#asking = undefined;
    });
    try {
      return (await this.#asking).nowMs;
    } catch (error) {
      if (!(error instanceof Unavailable && reading?.stillCounts)) throw error;
      this.#reading = new Reading(reading.nowMs, reading.errorMaxMs, reading.ttlMs);
      return reading.nowMs;
    }
  }

  /** As a share of `max-clock-error`. */
  age(stampMs: number): number {
    return this.#reading ? (this.#reading.nowMs - stampMs) / this.#reading.errorMaxMs : 0;
  }

  /** The stamp that is now of that age. */
  stampOfAge(age: number): number {
    return this.#reading ? this.#reading.nowMs - age * this.#reading.errorMaxMs : 0;
  }

  hasExpired(stampMs: number): boolean {
    return !!this.#reading && this.#reading.nowMs - stampMs > this.#reading.ttlMs + this.#reading.errorMaxMs;
  }

  /** The IDs whose refused stamps are too old by a confirmed clock as well. The node's own may be the wrong one. */
  async tooOld(refused: ReadonlyMap<string, number>, nodes: readonly Node[]): Promise<Set<string>> {
    const reading = refused.size > 0 && (await this.#ask(nodes).catch(() => undefined));
    const oldestMs = reading ? reading.timeMs - reading.errorMaxMs : 0;
    return new Set([...refused].flatMap(([id, stampMs]) => (stampMs < oldestMs ? id : [])));
  }

  async #keepAsking(nodes: readonly Node[], patienceMs: number): Promise<Reading> {
    const deadline = performance.now() + patienceMs;
    while (true) {
      try {
        return await this.#ask(nodes);
      } catch (error) {
        if (!(error instanceof Unavailable) || performance.now() >= deadline) throw error;
      }
      await sleep(Math.min(REST_MS * (1 + Math.random() / 2), deadline - performance.now()));
    }
  }

  async #ask(nodes: readonly Node[]): Promise<Reading> {
    const troubles = [];
    for (const node of nodes) {
      try {
        this.#reading = await confirmedReading(node);
        return this.#reading;
      } catch (error) {
        troubles.push(NodeError.of(error));
      }
    }
    const words = troubles.map((trouble) => trouble.message).join("; ");
    if (troubles.every((trouble) => trouble.isFinal)) throw new Rejected(words);
    throw new Unavailable(`nothing was sent, since no node has told the time: ${words}`);
  }
}

/** This machine's clock can confirm a node's. So can its peers, once they have spoken since the node was first asked. */
async function confirmedReading(node: Node): Promise<Reading> {
  let firstLeadMs: number | undefined;
  for (let waits = 0; ; waits++) {
    const status = await node.status(STATUS_TIMEOUT_MS);
    const { max_clock_error_ms: errorMs, clock_ahead_ms: aheadMs, busy } = status;
    const peersAgree = aheadMs !== null && Math.abs(aheadMs) <= errorMs;
    // A node of an earlier release does not say whether it is busy for its clock.
    const isRefuted = status.clock_refuted ?? (busy && !peersAgree);
    if (isRefuted || (aheadMs && !peersAgree && (busy || aheadMs < 0))) {
      throw new NodeError(`${node.url}: its clock is disputed`);
    }
    const reading = new Reading(status.time_ms, errorMs, status.ttl_ms);
    const leadMs = status.time_ms - Date.now();
    firstLeadMs ??= leadMs;
    if (Math.abs(leadMs) <= errorMs) return reading;
    if (!peersAgree || Math.abs(leadMs - firstLeadMs) > errorMs) {
      throw new NodeError(`${node.url}: neither this machine nor its peers confirm its clock`);
    }
    if (waits >= (status.caught_up ? 1 : 3)) return reading;
    await sleep(PEERS_WORD_LIFE_MS);
  }
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}
