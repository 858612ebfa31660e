# W265: a rebooted network of one served what had expired while it was down

- **State:** fixed.
- **Found by:** testing of what the documents admitted and did not list.
- **How it showed:** With a `ttl` of 20 s and 30 s of downtime, the node served a payment until 30 s after its expiry.
- **Cause:** A node that no peer has told the time takes a reboot's downtime for none, since its clock may have been put right. That is reason enough to keep a payment, but it also served by that time.
- **Fix:** The exception is gone from `clock/bounds.rs`. What has expired by the wall clock alone is kept and gets 503, as in any other dispute.
- **Test:** `protocol: a_node_that_has_never_had_a_peer_counts_no_downtime_until_one_confirms_it`, `node: nor_if_that_came_with_a_reboot`, and the case `rebooted_lone_node_serves_expired_payments`.
  The first two, one test of the client and the case `lone_node_counts_a_reboots_downtime` demanded 200 for the very same inputs. They now demand 503, and that the payment is kept.
- **Cost:** After such a reboot, digests and listings that would have those payments get 503 too, for as long as they had left to live: up to a `ttl`. Those from a later time are given.
  If the clock was in truth put right, the payee is refused a living payment.
