/** A payment on its way: what each node has said of it, when it is tried again, and how it ends. */

import { REST_AT_A_LIMIT_MS } from "./ancestors.js";
import { Misdated, Outdated, Rejected, Unconfirmed, Voided } from "./errors.js";
import type { Holder } from "./holders.js";
import type { Node } from "./node.js";
import type { Transaction } from "./transaction.js";
import { nameAtExit, noteFinished, noteUnderWay, spareAtExit } from "./unheeded.js";

const REST_MAX_MS = 8000;

/**
 * A payment on its way. Its `id` can be a parent at once.
 *
 * If another client has made the very same bytes first, it is stamped anew, and `id` and `transaction` change before the
 * result. The earlier ID is still good as a parent.
 */
export interface Submission {
  readonly id: string;
  readonly transaction: Transaction;
  /** Gives the ID, or fails with `Rejected`, `Unconfirmed`, `Outdated` or `Voided`. */
  readonly result: Promise<string>;
}

export interface Setback {
  obstacle: "refused" | "limited" | "too old" | "misdated" | "unsent" | "unrelayed" | "other";
  words: string;
  retryAfterMs?: number;
}

const HEED = Symbol();

/** Its `result` is a member of its own, so that a copy has it too. That may be read through a proxy, which has no private members. */
class Handle implements Submission {
  static readonly #RESULT = {
    enumerable: true,
    get(this: Handle) {
      return this[HEED]();
    },
  };

  id: string;
  declare readonly result: Promise<string>;
  readonly [HEED] = () => this.#heed();
  #result: Promise<string> | undefined;
  #settle: ((outcome: string | Promise<string>) => void) | undefined;
  #outcome: string | Error | undefined;

  constructor(public transaction: Transaction) {
    this.id = transaction.id;
    Object.defineProperty(this, "result", Handle.#RESULT);
  }

  static finish(handle: Handle, error?: Error): void {
    if (error && !handle.#result) nameAtExit(handle.id, error);
    handle.#outcome = error ?? handle.id;
    handle.#tell();
  }

  #heed(): Promise<string> {
    if (!this.#result) {
      this.#result = new Promise((settle) => {
        this.#settle = settle;
      });
      if (typeof this.#outcome === "object") spareAtExit(this.id);
      this.#tell();
    }
    return this.#result;
  }

  #tell(): void {
    const outcome = this.#outcome;
    if (!outcome || !this.#result) return;
    // A caller may take many results before it waits for any, and a failure must not end its process meanwhile.
    if (typeof outcome === "object") this.#result.catch(() => {});
    this.#settle?.(typeof outcome === "object" ? Promise.reject(outcome) : outcome);
  }
}

const [NO_HOLDERS, NO_OBSTACLES] = [new Map<string, Holder>(), new Map<Node, Setback["obstacle"]>()];

/** Nearly all get through at their first try, so each has maps of its own only once they have entries. */
export class Pending {
  readonly submission: Handle;
  readonly parents: string[];
  /** Whether a wallet has just had it endorsed, and would sign again. */
  isFresh = false;
  /** Whether a node may have got it, and not only turned it away at a limit, or for the stamp of a fresh one. */
  wasJudged = false;
  isUnderWay = false;
  wasAccepted = false;
  seemedTooOld = false;
  hadAFreeTry = false;
  /** What a node lacked at its last verdict, and could not be given. */
  missing: string[] = [];
  dueAt = 0;
  restamps = 0;
  /** By their keys, if one is not enough. */
  holders: ReadonlyMap<string, Holder> = NO_HOLDERS;
  #tries = 0;
  /** The rests grow only with the tries since. */
  #triesUntilALimit = 0;
  #refusals = 0;
  #lastObstacles: ReadonlyMap<Node, Setback["obstacle"]> = NO_OBSTACLES;

  constructor(
    public transaction: Transaction,
    public deadline: number,
    /** Any other may have been sent before, so a refused request does not show that it will not spread. */
    public isNew: boolean,
  ) {
    this.submission = new Handle(transaction);
    this.parents = transaction.parents;
    noteUnderWay(this);
  }

  finish(error?: Error): void {
    if (error instanceof Unconfirmed || error instanceof Voided)
      Object.defineProperty(error, "transaction", { value: this.transaction });
    Handle.finish(this.submission, error);
    noteFinished(this);
  }

  restamp(transaction: Transaction): void {
    noteFinished(this);
    this.transaction = transaction;
    this.holders = NO_HOLDERS;
    Object.assign(this.submission, { id: transaction.id, transaction });
    noteUnderWay(this);
  }

  get isUntried(): boolean {
    return this.#tries === 0;
  }

  wasTriedAt(node: Node): boolean {
    return this.#lastObstacles.has(node);
  }

  wasInVainAt(node: Node): boolean {
    const obstacle = this.#lastObstacles.get(node);
    return obstacle === "unrelayed" || obstacle === "other";
  }

  get isLimited(): boolean {
    return [...this.#lastObstacles.values()].includes("limited");
  }

  /** Returns what it ends with, unless it is to be tried again. */
  note(node: Node, { obstacle, words, retryAfterMs = 0 }: Setback, nodes: number, jitter: number): Error | undefined {
    const [now, { id }] = [performance.now(), this.transaction];
    this.#tries++;
    this.hadAFreeTry = false;
    if (obstacle === "refused") this.#refusals++;
    this.wasAccepted ||= obstacle === "unrelayed";
    this.seemedTooOld ||= obstacle === "too old";
    this.#lastObstacles = new Map(this.#lastObstacles).set(node, obstacle);
    if (this.isLimited) this.#triesUntilALimit = this.#tries;
    const rounds = Math.floor((this.#tries - this.#triesUntilALimit) / nodes);
    const isRefused = this.#refusals === this.#tries;
    // Each batch is cut anew, so as many tries as nodes may still have missed one.
    if (this.#lastObstacles.size < nodes) return undefined;
    if (isRefused && this.isNew) return new Rejected(words);
    const obstacles = [...this.#lastObstacles.values()];
    const reached =
      this.isFresh && !this.wasJudged ? obstacles.filter((it) => it !== "unsent" && it !== "refused") : [];
    if (reached.length > 0 && reached.every((it) => it === "too old" || it === "misdated"))
      return new Misdated(`the nodes refuse the stamp of ${id}, which is its sponsor's time: ${words}`);
    if (now >= this.deadline || isRefused || obstacles.filter((it) => it === "too old").length === nodes) {
      if (!obstacles.includes("too old") || this.wasAccepted) {
        return new Unconfirmed(`${id} may still spread: ${words}`);
      }
      return new Outdated(
        `${id}, or an ancestor that the nodes lack, is too old to be accepted. Submit the payload anew.` +
          " The old transaction spreads too if a node that is out of reach holds it",
      );
    }
    if (this.#tries % nodes === 0) {
      const restMs = this.isLimited ? REST_AT_A_LIMIT_MS : Math.min(50 * rounds ** 3, REST_MAX_MS);
      this.dueAt = Math.min(now + Math.max(retryAfterMs, restMs) * jitter, this.deadline);
    }
    return undefined;
  }
}
