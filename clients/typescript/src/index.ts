/** Submit payments to a Tidewire network, and follow what it relays. */

export { NodeError, Outdated, Rejected, TidewireError, Unavailable, Unconfirmed } from "./errors.js";
export { Follower, type FollowerOptions, type Page } from "./follower.js";
export { type Lookup, Node, type Status, type Verdict } from "./node.js";
export type { Submission } from "./pending.js";
export { Submitter, type SubmitterOptions } from "./submitter.js";
export { Transaction } from "./transaction.js";
