/** What a network that has an owner says of grants that have ended early. */

import { stampOf } from "./transaction.js";

/** As a node writes it. */
export interface NamedVoid {
  account: number;
  from_ms: number;
  to_ms: number;
  cause: string;
}

/** An account's payments with stamps from `fromMs` up to `toMs`. They spread no further, so ledgers may differ in them. */
export class Void {
  readonly account: number;
  readonly fromMs: number;
  readonly toMs: number;
  /** `revoked`, or `overlap` if a voucher was used twice. */
  readonly cause: string;

  constructor({ account, from_ms, to_ms, cause }: NamedVoid) {
    [this.account, this.fromMs, this.toMs, this.cause] = [account, from_ms, to_ms, cause];
  }

  covers(id: string): boolean {
    const stampMs = stampOf(id);
    return Number.parseInt(id.slice(48, 52), 16) === this.account && this.fromMs <= stampMs && stampMs < this.toMs;
  }
}
