# T229: after an ordinary reboot, a ready node did not say that a payment had expired

- **State:** fixed. It was in no release.
- **Found by:** the attack on the third attempt at [L10](../open/L10-one-wrong-clock.md), which caused it.
- **How it showed:** With right clocks, a node gave 503, `unknown` and `busy` 18 s after a payment's expiry, while its three peers gave 404.
- **Cause:** It kept all that it had accepted for a lifetime of its own running, though peers had confirmed its clock before the reboot and after.
- **Fix:** That holds only for a clock that no peers have confirmed, or that they have since called behind, or if a peer says that it was stepped forward from there. A machine's sleep had the same flaw.
- **Test:** `protocol: after_a_reboot_or_a_sleep_among_right_clocks_nothing_is_cut_short`, and the case `rebooted_node_never_says_expired`. The story `what_expired_during_a_downtime_is_deleted_once_the_peers_confirm_the_time` had shown it, was changed, and is now as it was.
- **Cost:** If a reboot puts a node and all its peers right, or a frozen machine's clock is put right before any peer is heard, the node denies and deletes its payments again.
