# W705: beyond 1,024 voids, a revocation is accepted and has no effect

- **Kind:** Wrong answers
- **Summary:** A node that has 1,024 voids answers a further revocation with `accepted`, and goes on taking that sponsor's payments.
- **State:** fixed, and no release had it. It took the owner's key, or that many stolen grants.
- **How it showed:** `revoke` printed that the account was void, and the next payment was accepted.
- **Cause:** The answer waits until the known voids are saved, and does not ask whether this one is among them.
- **Fix:** The node remembers the revocations that it had no room for, and answers them with `busy`. Each new submission tries again.
- **Test:** The case `revocation_beyond_the_limit_is_accepted`, and `node: a_node_with_no_room_for_a_void_gives_no_digest_of_its_period`.
