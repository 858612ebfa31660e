# W265: a rebooted network of one served what had expired while it was down

- **Kind:** Wrong answers
- **Summary:** After a reboot, a node that has never had a peer, and whose clock no time service kept, serves what expired while it was down.
- **State:** fixed where [a time service](../../decisions/time-service.md) kept the clock before the reboot (`rebooted_lone_node_with_a_time_service_serves_nothing_expired`). Otherwise open: no answer is right, and serving is the lesser harm.
- **Found by:** testing of what the documents admitted and did not list.
- **How it showed:** With a `ttl` of 20 s and 30 s of downtime, the node served a payment until 30 s after its expiry.
- **Cause:** A node that no peer has told the time takes a reboot's downtime for none, since its clock may have been put right. That is reason enough to keep a payment, but it also served by that time.
- **Failed attempt** (`1851123e`)**:** What had expired by the wall clock alone was kept and got 503, as in any other dispute. The case passed. But a feed cannot go past such a payment without skipping it, and under steady traffic there is always one at the head of the log.
  So a follower got nothing for a lifetime, and living payments expired unread ([N106](../closed/N106-lone-reboot-withholds-the-living.md)).
- **Why no answer is right:** The node reads just the same if its clock was behind, and the reboot has put it right. Then the payment is seconds old, and no other node has it, so a 503 keeps it from its payee for good. To let feeds skip it does the same.
- **Test:** The case `rebooted_lone_node_serves_expired_payments` is expected to fail. `lone_node_counts_a_reboots_downtime` is the other history, and demands 200.
