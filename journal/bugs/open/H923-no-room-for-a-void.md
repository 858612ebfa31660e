# H923: a node with no room for a void does not heed it

- **Kind:** Hangs and holes
- **Summary:** A node that has 1,024 voids takes a further void sponsor's payments, though another node has accepted the revocation. It logs an error, and gives no digest or 404 of that period.
- **State:** open. It takes the owner's key, or that many stolen grants. The sponsor's budget is then not enforced there either, since an overlap is a void too.
- **Cause:** The set of voids is bounded, and never forgets one for another. [W705](../closed/W705-revocation-accepted-but-not-in-force.md) mended only the answer of the node that has no room.
- **Test:** The case `void_does_not_reach_a_node_without_room`.
