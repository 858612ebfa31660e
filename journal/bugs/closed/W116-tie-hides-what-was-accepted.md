# W116: at a tie of its outbound peers, a node withheld what it had accepted

- **State:** fixed.
- **Found by:** an attack on the fix of [L37](L37-paused-machine.md) to [L42](L42-downtime-passes-for-a-correction.md).
- **How it showed:** A node and one of its two outbound peers came back from a reboot three hours ahead. Its other peers were right. It answered 503 for all its payments, which `9969ad98` had served.
- **Cause:** Hiding went only by most votes, and inbound peers no longer broke a tie.
- **Fix:** They do for hiding, if all of them say that it is earlier. That reaches no further back than the reckoning, so strangers cannot make expiry wait.
- **Test:** The case `tie_hides_what_was_accepted`, and `protocol: after_a_reboot_half_of_the_outbound_peers_and_all_inbound_ones_keep_the_pool_in_view`.
- **Cost:** None. With no inbound peer the answer at such a tie is still 503, since the node hears the same if it was down for long and one peer is behind.
