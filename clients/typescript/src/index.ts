/** Submit payments to a Tidewire network, and follow what it relays. */

export { comparableDigests } from "./digests.js";
export { NodeError, Outdated, Rejected, TidewireError, Unavailable, Unconfirmed, Voided } from "./errors.js";
export { Follower, type FollowerOptions, type Page } from "./follower.js";
export { type Digest, type Gap, type Lookup, Node, type Status, type Verdict } from "./node.js";
export type { Submission } from "./pending.js";
export { type Key, Signer } from "./signer.js";
export { type Denial, type Endorsements, Sponsor, type SponsorStatus } from "./sponsor.js";
export { Submitter, type SubmitterOptions } from "./submitter.js";
export { Transaction } from "./transaction.js";
export { Void } from "./voids.js";
export { type Payment, Wallet } from "./wallet.js";
