# W550: a payment beyond a full stranger was denied

- **State:** fixed.
- **Found by:** The case of [W306](W306-full-peer-cannot-forward.md), which failed now and then on busy cores: 2 of 16 runs of 0.2.1, and none of 12 with the same cores otherwise idle.
- **How it showed:** At 10,000 misses a second, 5 of 8 GETs gave 404 half a second after the holder's OK.
- **Cause:** On busy cores the full node's dial came after the asked node had caught up, so it was a stranger, and its `Unable` was passed over. A peer stops being a stranger by delivering a transaction, which a full node's pool never does. With that dial made late on purpose, 3 of 3 runs failed. Any restart of a full node does the same.
- **Fix:** A peer that says that it is full is held to [the rule](../../decisions/every-peers-no.md) once it has replied. That covers its `Unable`, its doubt, and a forwarded question that takes over 1 s. Its silence still costs only 1 s.
- **Test:** `a_payment_beyond_a_full_stranger_that_has_no_budget_to_forward_is_not_denied` and `a_payment_of_a_paused_node_beyond_a_full_stranger_is_not_denied`; on real nodes, `lookups_make_a_node_deny_beyond_a_full_stranger`.
- **Cost:** A hostile stranger can stop a listener's 404s by saying that it is full and cannot look, until it is banned. In 0.2.1 it could do that by posing as an older release, or after delivering one transaction.
- **Failed attempts,** on paper. To heed `Unable` only while the node's own questions exceed the peer's budget leaves the 404 when other nodes' clients have used that up. To count what a circuit delivers for its carrier leaves it for the first payment.
