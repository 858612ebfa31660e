# W337: a node accepts by a clock that half of its peers refute

- **State:** open.
- **Found by:** Reading the documents against the promises. The API's page gave a part of it as an exception.
- **How it showed:** A real node and one of its two seeds were an hour ahead. The node reported that error, was unready, and answered `accepted` to a payment stamped by its clock. It still did once both seeds were dead, where a cut-off node with a refuted clock is promised to be `busy`. That was so in two runs of two. With both seeds right it was `busy`.
- **Cause:** `refusal` in `clock/mod.rs` lets a refuted clock accept if it is said to be ahead by at most `ttl - max-clock-error`, unless most votes say so and most links do not bear it out. That was the fix of [T13](../closed/T13-one-netgroup-is-outvoted.md).
- **What it risks:** No loss is known: such a payment spreads, and is kept for longer. A node with a right clock takes no child of it from a client until its stamp has come.
- **Fix:** None. To refuse whenever the clock is refuted would bring T13 back: one wrong peer of two would stop a node whose clock is right.
- **Test:** The case `node_accepts_by_a_refuted_clock` is expected to fail.
- **Failed attempts:** None was built.
