# H923: a node with no room for a void heeds it only towards its clients

- **Kind:** Hangs and holes
- **Summary:** A node that has 1,024 voids takes a further void sponsor's payments from its peers, and does not tell a new peer of that void. It logs an error, and gives no digest or 404 of that period.
- **State:** open. It takes the owner's key, or that many stolen grants. The sponsor's budget is then not enforced there either, since an overlap is a void too.
- **Cause:** The set of voids in force is bounded, since all its evidence must fit into a new link's queue, and every page lists it. [W705](../closed/W705-revocation-accepted-but-not-in-force.md) and [W1467](../closed/W1467-known-void-is-accepted.md) mended the answers to clients. [The options](../../decisions/keeping-evidence.md#what-is-left) for the rest are untried.
- **Test:** The case `node_without_room_takes_a_void_payment_from_a_peer`.
