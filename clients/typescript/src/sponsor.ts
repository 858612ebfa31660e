import { NodeError } from "./errors.js";
import { Node } from "./node.js";
import { type Bytes, concat, framed, fromHex, hex, identify, TAIL_SIZE, type Transaction } from "./transaction.js";

export const [REQUEST_BYTES_MAX, REQUEST_DRAFTS_MAX] = [128 << 10, 1000];
const TIMEOUT_MS = 5000;

export interface SponsorStatus {
  key: string;
  network_id: string;
  time_ms: number;
  max_clock_error_ms?: number | null;
}

/** Why a sponsor has not endorsed a draft. It has then counted nothing. */
export interface Denial {
  code: string;
  detail?: string;
  stamp_ms?: number;
  wait_ms?: number;
}

export interface Endorsements {
  timeMs: number;
  /** One for each draft. */
  results: (Transaction | Denial)[];
}

/** One sponsor's API: one request for each call, and no retries. */
export class Sponsor {
  readonly url: string;
  readonly #server: Node;
  readonly #hasToken: boolean;

  /** `address` and `token` are as for a `Node`. Without a token, each payer signs its own requests. */
  constructor(address: string, token?: string) {
    this.#server = new Node(address, token);
    this.#hasToken = Boolean(token);
    this.url = this.#server.url;
  }

  status(): Promise<SponsorStatus> {
    return this.#server.request("/v1/sponsor", "network_id", { timeoutMs: TIMEOUT_MS });
  }

  /** Up to 128 KiB of them. With a token they may be any payers'. Otherwise `sign` is given the request's body. */
  async endorse(drafts: readonly Uint8Array[], sign?: (body: Bytes) => Promise<Uint8Array>): Promise<Endorsements> {
    const body = framed(drafts);
    const query = { signature: sign && !this.#hasToken ? hex(await sign(body)) : undefined };
    type Answer = { time_ms: number; results: (Denial & { tail?: string })[] };
    const answer = await this.#server.request<Answer>("/v1/endorsements", "results", {
      query,
      body,
      timeoutMs: TIMEOUT_MS,
    });
    const join = async (draft: Uint8Array, at: number) => {
      const result = answer.results[at];
      if (result?.code && result.code !== "endorsed") return result;
      if (result?.tail?.length !== 2 * TAIL_SIZE || /[^0-9a-f]/.test(result.tail))
        throw new NodeError(`${this.url}: the answer is not a sponsor's`);
      return identify(concat([draft, fromHex(result.tail)]));
    };
    return { timeMs: answer.time_ms, results: await Promise.all(drafts.map(join)) };
  }
}
