# N62: behind a gateway, `watch` never left a cut-off node of 0.1.0

- **State:** fixed. The fix of [H64](H64-followers-end-for-one-refusal.md) had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** It gave none of 100 payments, though its other node had them.
- **Cause:** A refusal of `/readyz` counted as ready, and such a node's stream does not say that it is behind.
- **Fix:** It then asks the status.
- **Test:** The case `watch_stays_with_a_cut_off_old_node_at_a_gateway`; `behind_a_gateway_a_follower_learns_from_the_status_that_an_earlier_release_is_cut_off`.
- **Cost:** It stays with such a node if the gateway refuses both.
