/** Equal payloads with equal parents and stamps would be one transaction, so each is stamped a millisecond after the last. */

import { sleep } from "./clock.js";
import { Recent } from "./recent.js";
import { type Bytes, identify, setStamp, stampIn, type Transaction } from "./transaction.js";

const REMEMBERED_MAX = 200_000;
/** Beyond this lead over the clock, each takes its millisecond. */
const LEAD_MAX_MS = 500;
/** An earlier stamp that is further ahead was made by a clock that has since been put right. */
const CLOCK_ERROR_MAX_MS = 120_000;
/** It bounds the parents' stamps that are kept: five times what nodes allow by default. */
const AHEAD_MAX_MS = 600_000;

export class Stamps {
  /** By a hash of the contents. A collision only costs a millisecond. */
  readonly #lastMs = new Recent<number, number>(REMEMBERED_MAX);
  /** By the latest parent's stamp: the last stamp that was ahead of the clock, and so could be made again. */
  #ahead = new Map<number, number>();
  /** What that was when stamps may last have been forgotten. New ones lie beyond it. */
  #floors = new Map<number, number>();
  #count = 0;
  /** While payments are taking their milliseconds. Others wait behind those. */
  #turn: Promise<unknown> | undefined;

  /** The draft's own stamp is the earliest that its parents allow. It becomes the transaction's bytes. */
  stamp(draft: Bytes, nowMs: number): Transaction | Promise<Transaction> {
    const calledAt = this.#turn ? performance.now() : 0;
    const rest = this.#turn?.then(() => this.#setStamp(draft, nowMs + performance.now() - calledAt));
    const turn = rest ?? this.#setStamp(draft, nowMs);
    if (!turn) return identify(draft);
    this.#turn = turn;
    return turn.then(() => {
      if (this.#turn === turn) this.#turn = undefined;
      return identify(draft);
    });
  }

  /** Returns its millisecond, if it has to take that. */
  #setStamp(draft: Bytes, nowMs: number): Promise<void> | undefined {
    const [hash, timeMs, parentsMs] = [hashOfContents(draft), Math.floor(nowMs), stampIn(draft)];
    const earliestMs = Math.max(timeMs, parentsMs);
    const leadMs = leadBeyond(this.#lastMs.get(hash), earliestMs);
    const stampMs = earliestMs + Math.max(leadMs, leadBeyond(this.#floors.get(parentsMs), earliestMs));
    this.#lastMs.set(hash, stampMs);
    this.#noteLead(parentsMs, stampMs, timeMs);
    setStamp(draft, stampMs);
    return leadMs > LEAD_MAX_MS ? sleep(1) : undefined;
  }

  #noteLead(parentsMs: number, stampMs: number, nowMs: number): void {
    if (stampMs > nowMs && stampMs - nowMs <= AHEAD_MAX_MS)
      this.#ahead.set(parentsMs, Math.max(stampMs, this.#ahead.get(parentsMs) ?? 0));
    if (++this.#count % (REMEMBERED_MAX / 2) !== 0) return;
    this.#floors = new Map([...this.#ahead].filter(([, it]) => it >= nowMs));
    this.#ahead = new Map(this.#floors);
  }
}

function leadBeyond(lastMs: number | undefined, earliestMs: number): number {
  const leadMs = (lastMs ?? 0) + 1 - earliestMs;
  return leadMs > 0 && leadMs < CLOCK_ERROR_MAX_MS ? leadMs : 0;
}

/** FNV-1a of all that follows the stamp. */
function hashOfContents(bytes: Uint8Array): number {
  let hash = 0x811c9dc5;
  for (let at = 9; at < bytes.length; at++) hash = Math.imul(hash ^ (bytes[at] ?? 0), 0x01000193);
  return hash;
}
