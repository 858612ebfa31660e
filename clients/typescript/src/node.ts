import { sleep } from "./clock.js";
import { NodeError } from "./errors.js";
import { type Bytes, framed, type Transaction } from "./transaction.js";
import type { NamedVoid } from "./voids.js";

export const BATCH_MAX = 1000;
export const TIMEOUT_MS = 15_000;
/** A node may ask its peers three times, and then read all of its pool. */
export const DIGEST_TIMEOUT_MS = 60_000;
/** A node waits no longer for a request's body. */
const UPLOAD_MAX_MS = 60_000;
const LIMIT_WAITS_MAX = 5;
/** Of an answer that may be very long, a part ends at either. */
const [PART_BYTES, PART_MS] = [16 << 20, 2000];
const ANSWER_BYTES_MAX = 128 << 20;
const SLOWEST_BYTES_PER_MS = 16;

/** The members of `/v1/status` that clients need. */
export interface Status {
  key?: string;
  uptime_ms?: number;
  time_ms: number;
  clock_ahead_ms: number | null;
  max_clock_error_ms: number;
  ttl_ms: number;
  transactions: number;
  caught_up: boolean;
  busy: string | null;
  clock_refuted?: boolean;
}

/** What became of a payment. `unknown` means: ask again later, or elsewhere. */
export interface Lookup {
  id: string;
  state: "held" | "absent" | "expired" | "void" | "unknown";
  peers_asked?: number;
  peers_holding?: number;
}

/** A range of stamps in which a node may lack something. `to_ms` is the one after the last, if there is a last. */
export interface Gap {
  from_ms: number;
  to_ms: number | null;
}

/** `sha256` is of the 40-byte IDs, sorted and joined, of all that a node holds in a range and outside the `gaps`. */
export interface Digest {
  count: number;
  sha256: string;
  gaps: Gap[];
  /** Those that touch the range. Their payments are left out, so compare only digests with the same accounts and periods. */
  voids?: NamedVoid[];
}

/** A node's answer to one submission. */
export interface Verdict {
  code: string;
  detail?: string;
  relayed?: boolean;
  /** Another submitter has made the same bytes, and had their first OK. */
  taken?: boolean;
  missing?: string[];
  limit?: Limit;
}

/** A limit that the customer has reached. A node of 0.3.0 does not give its value. */
export interface Limit {
  name: string;
  retry_after_ms: number;
  value?: number;
}

export type Query = Record<string, string | number | boolean | undefined>;

interface Request {
  query?: Query;
  /** Text is sent as JSON. */
  body?: Bytes | string | undefined;
  timeoutMs?: number;
  /** The first lines will do. */
  inPart?: boolean;
  tag?: string;
  /** It is given the answer's header `Tidewire-Node`. */
  onName?: ((name: string | null) => void) | undefined;
  signal?: AbortSignal | undefined;
}

export interface Terms extends Pick<Request, "tag" | "onName"> {
  untilRelayed?: boolean;
}

/** One node's API: one request for each call, and no retries. */
export class Node {
  readonly url: string;
  /** If false, each request ends its connection, so that a load balancer may give the next one to a better node. */
  keepsConnections = true;
  readonly #token: string | undefined;

  /** `address` is `HOST:PORT`, or the URL of a proxy in front of the node. */
  constructor(address: string, token?: string) {
    if (/^([a-z]+:\/\/)?[^/]*@/i.test(address))
      throw new RangeError("an address cannot have a user or a password; pass the token by itself");
    this.url = new URL(address.includes("://") ? address : `http://${address}`).href.replace(/\/+$/, "");
    // As a file has it, with a byte order mark or a line end.
    this.#token = token?.trim();
    if (/[^ -~]/.test(this.#token ?? "")) throw new RangeError("a token must be one line of printable ASCII");
  }

  status(timeoutMs = TIMEOUT_MS): Promise<Status> {
    return this.request("/v1/status", "time_ms", { timeoutMs });
  }

  /** With `peers`, the node also counts how many of its peers hold each. More than 1,000 IDs take several requests. */
  async lookUp(wanted: readonly string[], { peers = false } = {}): Promise<Lookup[]> {
    const ids = [...wanted];
    const results: Lookup[] = [];
    for (let at = 0; at < ids.length; at += BATCH_MAX) {
      const request = { query: { peers }, body: JSON.stringify({ ids: ids.slice(at, at + BATCH_MAX) }) };
      // One part can use up a customer's allowance, so to begin again would never get further.
      for (let waitsLeft = at > 0 ? LIMIT_WAITS_MAX : 0; ; waitsLeft--) {
        try {
          results.push(...(await this.request<{ results: Lookup[] }>("/v1/lookups", "results", request)).results);
          break;
        } catch (error) {
          const { status, retryAfterMs } = NodeError.of(error);
          if (status !== 429 || waitsLeft === 0) throw error;
          await sleep(retryAfterMs);
        }
      }
    }
    return results;
  }

  /** A node that may lack something there refuses, or with `gaps` leaves that out. It also leaves out the ranges in `except`. */
  async digest(fromMs: number, toMs: number, options: { gaps?: boolean; except?: Gap[] } = {}): Promise<Digest> {
    const except = [...new Set(options.except?.map((it) => `${it.from_ms}-${it.to_ms ?? ""}`))].join() || undefined;
    const query = { from_ms: fromMs, to_ms: toMs, gaps: options.gaps || undefined, except };
    const digest = await this.request<Digest>("/v1/digest", "sha256", { query, timeoutMs: DIGEST_TIMEOUT_MS });
    return { ...digest, gaps: digest.gaps ?? [] };
  }

  /** It waits for no parent. */
  async submit(
    batch: readonly Transaction[],
    { untilRelayed = false, tag = "", onName }: Terms = {},
  ): Promise<Verdict[]> {
    const query = { wait_for_parents: false, until: untilRelayed ? "relayed" : undefined };
    const request = { query, body: framed(batch.map((it) => it.raw)), tag, onName };
    return (await this.request<{ results: Verdict[] }>("/v1/batches", "results", request)).results;
  }

  /** The answer to a stream of submissions, on the terms of `submit`. A browser cannot read it while it sends. */
  async beginStream(
    body: ReadableStream<Bytes>,
    untilRelayed: boolean,
    tag: string,
    signal: AbortSignal,
  ): Promise<ReadableStream<Uint8Array>> {
    const url = `${this.url}/v1/submissions?wait_for_parents=false${untilRelayed ? "&until=relayed" : ""}`;
    const headers = this.#headers(tag);
    headers.set("Content-Type", "application/octet-stream");
    // Without the last two, a copy of the whole body is kept in case of a redirect.
    const request = { method: "POST", headers, body, signal, duplex: "half", redirect: "error", window: null } as const;
    const response = await fetch(url, request);
    if (!response.ok || !response.body) throw await this.#refusal(response);
    return response.body;
  }

  /** An answer without the member `expected` is not a node's, but that of a proxy or a wrong address. */
  async request<Answer>(path: string, expected: keyof Answer, request: Request): Promise<Answer> {
    const text = await this.download(path, request);
    try {
      const answer = JSON.parse(text);
      if (answer[expected] !== undefined) return answer;
    } catch {}
    throw new NodeError(`${this.url}: the answer is not a Tidewire node's`);
  }

  /** The timeout is of silence. */
  async download(path: string, request: Request): Promise<string> {
    const { query = {}, body, inPart, signal } = request;
    const timeoutMs = (request.timeoutMs ?? TIMEOUT_MS) + uploadMs(body?.length ?? 0);
    const url = new URL(this.url + path);
    for (const [name, value] of Object.entries(query)) {
      if (value !== undefined) url.searchParams.set(name, String(value));
    }
    const headers = this.#headers(request.tag);
    // A browser leaves it out.
    if (!this.keepsConnections) headers.set("Connection", "close");
    if (body) headers.set("Content-Type", typeof body === "string" ? "application/json" : "application/octet-stream");
    const timeout = new AbortController();
    const startTimer = () => setTimeout(() => timeout.abort(new Error(`no answer in ${timeoutMs} ms`)), timeoutMs);
    let timer = startTimer();
    try {
      const either = signal ? AbortSignal.any([signal, timeout.signal]) : timeout.signal;
      const response = await fetch(url, { method: body ? "POST" : "GET", headers, body: body ?? null, signal: either });
      if (!response.ok) throw await this.#refusal(response);
      request.onName?.(response.headers.get("Tidewire-Node"));
      const [reader, decoder, began] = [response.body?.getReader(), new TextDecoder(), performance.now()];
      for (let text = ""; text.length <= ANSWER_BYTES_MAX;) {
        clearTimeout(timer);
        timer = startTimer();
        const chunk = (await reader?.read())?.value;
        if (!chunk) return text;
        text += decoder.decode(chunk, { stream: true });
        if (inPart && (text.length >= PART_BYTES || performance.now() - began >= PART_MS)) {
          await reader?.cancel();
          return text.slice(0, text.lastIndexOf("\n") + 1);
        }
      }
      await reader?.cancel();
      throw new Error("the answer is too long");
    } catch (error) {
      throw error instanceof NodeError ? error : new NodeError(`${this.url}: ${(error as Error)?.cause ?? error}`);
    } finally {
      clearTimeout(timer);
    }
  }

  #headers(tag: string | undefined): Headers {
    const headers = new Headers(this.#token ? { Authorization: `Bearer ${this.#token}` } : {});
    if (tag) headers.set("Tidewire-Submitter", tag);
    return headers;
  }

  async #refusal(response: Response): Promise<NodeError> {
    const detail = (await response.json().catch(() => null))?.detail ?? response.statusText;
    const retryAfterMs = 1000 * Number(response.headers.get("Retry-After")) || 0;
    return new NodeError(`${this.url}: ${response.status} ${detail}`, response.status, retryAfterMs);
  }
}

export function uploadMs(size: number): number {
  return Math.min(Math.ceil(size / SLOWEST_BYTES_PER_MS), UPLOAD_MAX_MS);
}
