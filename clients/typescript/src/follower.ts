/** Following what nodes admit, from node to node. A cursor is good at every node, so a move skips nothing. */

import { sleep } from "./clock.js";
import { NodeError, Rejected, Unavailable } from "./errors.js";
import { DIGEST_TIMEOUT_MS, type Gap, type Node, type Query, TIMEOUT_MS } from "./node.js";
import { Recent } from "./recent.js";
import { Rotation } from "./rotation.js";
import { type Bytes, concat, identify, Transaction } from "./transaction.js";
import { type NamedVoid, Void } from "./voids.js";

const PATH = "/v1/admissions/page";
/** Half of it is over a minute of the peak. A move repeats seconds. */
const REMEMBERED_MAX = 1_000_000;
const GLANCE_TIMEOUT_MS = 1500;
const MARGIN_MIN_MS = 20;
/** How much faster than this machine's a node's clock may run. */
const CLOCK_RATE_MAX = 1.001;
const BACKLOG_MIN = 500;
const LISTING_REST_MS = 60_000;
const LISTING_REST_AT_A_LIMIT_MS = 5000;
const nodeBuffer = (globalThis as { Buffer?: { from(text: string, encoding: "base64"): Uint8Array } }).Buffer;

export interface FollowerOptions {
  /** A saved cursor. */
  after?: string | undefined;
  /** Where to begin without one: now, at so many milliseconds since 1970, or else at the pool's start. */
  start?: "now" | number;
  /** Keeps the share of worker `i` of `n`. */
  shard?: readonly [i: number, n: number];
  shardBy?: "id" | "key";
  /** Keeps the transactions to which the network's rule gives one of these keys. */
  keys?: readonly Uint8Array[];
  /** If false, it ends at the end of a node that has caught up. */
  follow?: boolean;
  /** With `follow: false`, that node may lack something in some ranges of stamps. The follower's `gaps` then has those. */
  gaps?: boolean;
  /** For how long no node may serve. 30 s by default. */
  patienceMs?: number;
  signal?: AbortSignal;
  /** Hears of failures and moves. `console.warn` by default. */
  onWarning?: (words: string) => void;
}

/** Book its transactions and save its cursor together, or not at all. */
export interface Page {
  transactions: Transaction[];
  cursor: string;
  /** Payments may have expired before the follower read them. */
  mayHaveMissed: boolean;
  /** All that a node has last named. They may cover payments of earlier pages, and of this one. */
  voids: Void[];
}

interface Answer {
  admissions: { id: string; body: string; admitted_at_ms: number }[];
  time_ms?: number;
  next: string;
  more: boolean;
  partial: boolean;
  behind: boolean;
  overdue?: boolean;
  voids?: NamedVoid[];
  /** A listing has reached its last line. */
  gaps?: Gap[];
  /** Before those that are too early were left out. */
  hadAdmissions?: boolean;
}

interface CheckedAnswer extends Answer {
  /** Those that have not been given before. */
  fresh: Transaction[];
}

/**
 * Iterates over pages of transactions, parents first. It drops repeats of the last 500,000 that it has given.
 *
 * It throws `Rejected` if every node finds fault with the request, and `Unavailable` once its patience has ended.
 */
export class Follower {
  /** Once it has ended: the ranges of stamps in which it may not have given all. */
  gaps: Gap[] = [];
  readonly #nodes: Rotation;
  readonly #options: FollowerOptions;
  readonly #filter: Query;
  readonly #keys: Bytes | undefined;
  readonly #given = new Recent<string, true>(REMEMBERED_MAX);
  readonly #madeAt = performance.now();
  #cursor: string | undefined;
  #wholeAt = performance.now();
  #glanceAt = 0;
  #warnAt = 0;
  #mayListAt = 0;
  #hasBacklog = false;
  #hadMore = false;
  #firstPageTookMs = 0;
  #voids: Void[] = [];

  constructor(nodes: readonly (Node | string)[], options: FollowerOptions = {}) {
    if (new Set(options.keys?.map((key) => key.length)).size > 1)
      throw new RangeError("the keys are not all of one size");
    this.#nodes = new Rotation(nodes);
    this.#options = { ...options };
    const { shard, shardBy, keys } = options;
    this.#filter = { bodies: true, shard: shard?.join("/"), shard_by: shardBy, key_size: keys?.[0]?.length };
    this.#cursor = options.after;
    this.#keys = options.keys && concat(options.keys);
  }

  /**
   * Has a node fix the start during this call, and returns that cursor. Call it before iterating.
   *
   * The follower then gives nothing that the node had admitted before the call, and all that it admits after it.
   */
  async beginNow(): Promise<string> {
    const deadline = performance.now() + (this.#options.patienceMs ?? 30_000);
    for (let [tries, refusals] = [1, 0]; ; tries++) {
      const page = await this.#page({ from: "now" }).catch(NodeError.of);
      this.#options.signal?.throwIfAborted();
      if (!(page instanceof NodeError)) {
        this.#cursor = page.next;
        return page.next;
      }
      refusals = page.isFinal ? refusals + 1 : 0;
      if (refusals === this.#nodes.all.length) throw new Rejected(page.message);
      this.#nodes.advance();
      if (tries % this.#nodes.all.length > 0) continue;
      if (performance.now() >= deadline) throw new Unavailable(`no node has served in time: ${page.message}`);
      await sleep(1000);
    }
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<Page> {
    const { follow = true, gaps = false, patienceMs = 30_000, signal } = this.#options;
    const tried = new Set<Node>();
    let failingSince: number | undefined;
    let [isAtEnd, hasListed, misses, refusals] = [false, false, 0, 0];
    while (true) {
      tried.add(this.#nodes.current);
      // Behind a load balancer the next node may be cut off, so it waits only once a sound one has given all.
      const isListing: boolean = isAtEnd && !follow && !hasListed;
      const read = (): Promise<Answer> => (isListing ? this.#list({ inPart: false }) : this.#read(isAtEnd && follow));
      const reading: Promise<Answer> = isListing || hasListed ? despiteALimit(read) : read();
      const page: CheckedAnswer | NodeError = await reading.then((it) => this.#check(it)).catch(NodeError.of);
      signal?.throwIfAborted();
      if (page instanceof NodeError) {
        failingSince ??= performance.now();
        // A balancer that takes turns may give each page to a sound node, and each listing to one that is cut off.
        isAtEnd = isListing && page.status === 503 && Math.random() < 0.5;
        [misses, refusals] = [misses + 1, page.isFinal ? refusals + 1 : 0];
        hasListed = false;
        if (refusals === this.#nodes.all.length) throw new Rejected(page.message);
        this.#warn(page.message);
        this.#nodes.advance();
      } else {
        const givenAt = performance.now();
        yield this.#take(page);
        if (page.gaps) {
          this.gaps = page.gaps;
          return;
        }
        failingSince &&= failingSince + performance.now() - givenAt;
        const isLacking: boolean = gaps && !follow ? page.behind : page.partial;
        const isFruitless = page.partial && page.admissions.length === 0;
        [isAtEnd, misses, refusals] = [!page.more && !isLacking, isFruitless ? misses + 1 : 0, 0];
        const isListingLost: boolean = hasListed && page.partial;
        // `fetch` can take an answer that was broken off for a whole one, so without a last line, pages have to show the end.
        hasListed = (hasListed || isListing) && !page.partial;
        if (isAtEnd && !follow) {
          // A node checks an empty page with its peers, but not always one that has admissions.
          const isChecked = hasListed || !(page.admissions.length > 0 || page.hadAdmissions);
          if (!isListing && !page.partial && isChecked) return;
          continue;
        }
        // A node that lacks something is still better than none, unless the end is wanted.
        if (follow || (page.more && !isFruitless)) {
          failingSince = undefined;
          tried.clear();
        } else {
          failingSince ??= performance.now();
        }
        await this.#preferABetterNode(page);
        // It lists again at once, or a balancer of three could give each page after a listing to the same node.
        isAtEnd ||= isListingLost;
      }
      // A silent node takes a while, so the patience may be over before the next has been asked.
      if (failingSince && performance.now() - failingSince >= patienceMs && tried.has(this.#nodes.current)) {
        const trouble = page instanceof NodeError ? page.message : `${this.#nodes.current.url} has not caught up`;
        throw new Unavailable(`no node that has caught up has served in time: ${trouble}`);
      }
      // The first rests are short, since a load balancer may have a better node for the next request.
      if (misses > 0) await sleep(Math.min(1000, 20 * misses ** 2));
    }
  }

  /** A page takes a round trip, so far from its node a follower would never work off a backlog by pages alone. */
  async #read(waits: boolean): Promise<Answer> {
    const hasBacklog = this.#hasBacklog;
    this.#hasBacklog = false;
    if (hasBacklog && performance.now() >= this.#mayListAt) {
      try {
        const listing = await despiteALimit(() => this.#list({ inPart: true }));
        if (listing.behind && listing.admissions.length === 0)
          this.#mayListAt = performance.now() + LISTING_REST_AT_A_LIMIT_MS;
        return listing;
      } catch (error) {
        // A proxy may pass only pages, and so may a limit on streams.
        const restMs = NodeError.of(error).status === 429 ? LISTING_REST_AT_A_LIMIT_MS : LISTING_REST_MS;
        this.#mayListAt = performance.now() + restMs;
      }
    }
    const page = await this.#nextPage(waits);
    // A filter leaves few in each page, however long the backlog is.
    const hasMore = page.more && !page.partial;
    this.#hasBacklog = hasMore && (this.#hadMore || page.admissions.length >= BACKLOG_MIN);
    this.#hadMore = hasMore;
    return page;
  }

  async #nextPage(waits: boolean): Promise<Answer> {
    if (this.#cursor) return this.#page({ after: this.#cursor, wait: waits ? "5s" : undefined });
    if (this.#options.start !== "now") return this.#page({ from: this.#options.start });
    return this.#firstPageFromNow();
  }

  /** Starts when the follower was made. It asks for more, since the request takes time, and leaves out what is too early. */
  async #firstPageFromNow(): Promise<Answer> {
    while (true) {
      const askedAt = performance.now();
      const agoMs = askedAt - this.#madeAt;
      const marginMs = MARGIN_MIN_MS + 1.5 * this.#firstPageTookMs;
      const page = await this.#page({ from: `now-${Math.ceil((agoMs + marginMs) * CLOCK_RATE_MAX)}` });
      const tookMs = performance.now() - askedAt;
      this.#firstPageTookMs = tookMs;
      if (tookMs > marginMs) continue;
      const startMs = (page.time_ms ?? 0) - Math.ceil((agoMs + tookMs) * CLOCK_RATE_MAX);
      const first = page.admissions.findIndex((it) => it.admitted_at_ms >= startMs);
      const admissions = first < 0 ? [] : page.admissions.slice(first);
      return { ...page, admissions, hadAdmissions: page.admissions.length > 0 };
    }
  }

  #page(place: Query): Promise<Answer> {
    const request = { query: { ...this.#filter, ...place }, body: this.#keys, signal: this.#options.signal };
    return this.#nodes.current.request(PATH, "next", request);
  }

  /** A whole listing is checked with the node's peers. A part says nothing of the end, so a page follows it. */
  async #list({ inPart }: { inPart: boolean }): Promise<Answer> {
    const query = {
      ...this.#filter,
      follow: false,
      partial: inPart,
      gaps: (this.#options.gaps && !inPart) || undefined,
      portable: true,
      heartbeats: true,
      after: this.#cursor,
    };
    const timeoutMs = query.gaps ? DIGEST_TIMEOUT_MS : TIMEOUT_MS;
    const request = { query, body: this.#keys, inPart, timeoutMs, signal: this.#options.signal };
    const text = await this.#nodes.current.download("/v1/admissions", request);
    const lines = (text.match(/.+/g) ?? []).map((line) => JSON.parse(line));
    const [admissions, overdue] = [lines.filter((it) => it.id), lines.some((it) => it.overdue)];
    const [partial, behind] = [inPart && lines.some((it) => it.partial), inPart && lines.some((it) => it.behind)];
    const next = lines.findLast((it) => it.cursor)?.cursor ?? this.#cursor;
    const voids = lines.findLast((it) => it.voids)?.voids;
    const gaps = lines.at(-1)?.gaps ?? (lines.at(-1)?.end && !inPart ? [] : undefined);
    if ((lines.length === 0 && !inPart) || (query.gaps && !gaps))
      throw new NodeError(`${this.#nodes.current.url}: the listing was broken off`);
    return { admissions, next, overdue, more: inPart, partial, behind, voids, gaps };
  }

  async #check(answer: Answer): Promise<CheckedAnswer> {
    const fresh = new Map<string, Transaction>();
    const wanted = answer.admissions.filter(({ id }) => !this.#given.get(id));
    const identified = wanted.map(({ body }) => identify(fromBase64(body)));
    const transactions = identified[0] instanceof Promise ? await Promise.all(identified) : identified;
    for (const [at, { id }] of wanted.entries()) {
      const transaction = transactions[at] as Transaction;
      if (transaction.id !== id)
        throw new NodeError(`${this.#nodes.current.url}: the bytes served as ${id} do not match it`);
      fresh.set(id, new Transaction(transaction.raw, id));
    }
    return { ...answer, fresh: [...fresh.values()] };
  }

  #take({ fresh, next, overdue = false, voids }: CheckedAnswer): Page {
    if (overdue) {
      this.#warnAt = 0;
      this.#warn("the follower has been behind what was expiring, so payments may have expired unread");
    }
    for (const { id } of fresh) this.#given.set(id, true);
    this.#cursor = next;
    // A stream names them only when they change.
    this.#voids = voids?.map((it) => new Void(it)) ?? this.#voids;
    return { transactions: fresh, cursor: next, mayHaveMissed: overdue, voids: [...this.#voids] };
  }

  /** One that lacks something may still give a part of the traffic, so a full page does not show that all is well. */
  async #preferABetterNode(page: Answer): Promise<void> {
    const [began, followed] = [performance.now(), this.#nodes.current.url];
    if (!page.partial) this.#wholeAt = began;
    if (began - this.#wholeAt >= 30_000) this.#warn(`${followed} has not caught up. What it lacks may expire unread`);
    if (!page.partial || began < this.#glanceAt) return;
    for (const node of this.#nodes.others) {
      if ((await glance(node).catch(() => lack(page))) < lack(page)) {
        this.#warn(`${followed} has not caught up, so ${node.url} is followed`);
        this.#nodes.advance(node);
        break;
      }
    }
    // A node that has frozen is slow to ask, and that must not take all the time.
    this.#glanceAt = began + 2000 + 3 * (performance.now() - began);
  }

  #warn(words: string): void {
    if (performance.now() >= this.#warnAt) {
      this.#warnAt = performance.now() + 5000;
      (this.#options.onWarning ?? console.warn)(`tidewire: ${words}`);
    }
  }
}

/** For a read that follows another at once, which may have used up the customer's allowance. */
async function despiteALimit(read: () => Promise<Answer>): Promise<Answer> {
  try {
    return await read();
  } catch (error) {
    const { status, retryAfterMs } = NodeError.of(error);
    if (status !== 429) throw error;
    await sleep(Math.min(retryAfterMs, LISTING_REST_AT_A_LIMIT_MS));
  }
  return read();
}

/** What a node says that it lacks. An empty page waits for its slowest peer, and an empty listing does not. */
async function glance(node: Node): Promise<number> {
  try {
    const query = { from: "now", follow: false, partial: true, heartbeats: true };
    const text = await node.download("/v1/admissions", { query, timeoutMs: GLANCE_TIMEOUT_MS });
    return lack(JSON.parse(text.slice(0, text.indexOf("\n"))));
  } catch (error) {
    // A proxy may pass only pages.
    if (!NodeError.of(error).status) throw error;
    return lack(await node.request<Answer>(PATH, "next", { query: { from: "now" }, timeoutMs: GLANCE_TIMEOUT_MS }));
  }
}

/** 0 if the node has caught up, 1 if it may lack some stamps, and 2 if it is cut off, full or catching up. */
function lack({ partial = false, behind = false }: Partial<Answer>): number {
  return Number(partial) + Number(behind);
}

function fromBase64(text: string): Bytes {
  // That shares its memory with others, hence the copy.
  if (nodeBuffer) return new Uint8Array(nodeBuffer.from(text, "base64"));
  const binary = atob(text);
  return new Uint8Array(binary.length).map((_, at) => binary.charCodeAt(at));
}
