import type { Transaction } from "./transaction.js";

/** Any error of this package. */
export class TidewireError extends Error {
  override name = this.constructor.name;
}

/** The nodes find fault with the request or the token. A rejected payment will not spread. */
export class Rejected extends TidewireError {}

/** No node has served in time. No payment was sent. */
export class Unavailable extends TidewireError {}

/** The payment may spread or may not. It is safe to submit the same `transaction` again. */
export class Unconfirmed extends TidewireError {
  declare readonly transaction: Transaction;
}

/**
 * Its stamp, or a lost ancestor's, has grown too old, so only a new `submit` can get the payment through.
 *
 * The old transaction spreads too if a node that is out of reach holds it.
 */
export class Outdated extends Unconfirmed {}

/** For a wallet: each node that was reached has refused the stamp of a fresh endorsement, and none can hold it. */
export class Misdated extends Outdated {
  override name = "Outdated";
}

/** Its sponsor's grant is void, so it spreads no further. A ledger may have seen it, so keep its serial number in a new one. */
export class Voided extends TidewireError {
  declare readonly transaction: Transaction;
}

/** One node has refused one request, or has not answered it. */
export class NodeError extends TidewireError {
  constructor(
    detail: string,
    readonly status?: number,
    readonly retryAfterMs = 0,
  ) {
    super(detail);
  }

  static of(error: unknown): NodeError {
    return error instanceof NodeError ? error : new NodeError(String(error));
  }

  /** A node says 503 whenever it has to catch up, and a proxy may say 404 while it has no node. */
  get isFinal(): boolean {
    return [400, 401, 403, 405].includes(this.status ?? 0);
  }
}
