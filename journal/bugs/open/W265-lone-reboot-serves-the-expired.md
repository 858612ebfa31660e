# W265: a rebooted network of one served what had expired while it was down

- **Kind:** Wrong answers
- **Summary:** After a reboot, a node that has never had a peer serves what expired while its machine was off. A time service prevents that, unless the node accepts anything by a stale clock before the service has spoken.
- **State:** open where no answer is right, and serving is the lesser harm. It is fixed where the node last accepted by a clock that [a time service](../../decisions/time-service.md) kept, and as far as the uptime proves the downtime.
- **Found by:** testing of what the documents admitted and did not list.
- **How it showed:** With a `ttl` of 20 s and 30 s of downtime, the node served a payment until 30 s after its expiry.
- **Cause:** A node that no peer has told the time takes a reboot's downtime for none, since its clock may have been put right. That is reason enough to keep a payment, but it also served by that time.
- **Failed attempt** (`1851123e`)**:** What had expired by the wall clock alone was kept and got 503, as in any other dispute. The case passed. But a feed cannot go past such a payment without skipping it, and under steady traffic there is always one at the head of the log.
  So a follower got nothing for a lifetime, and living payments expired unread ([N106](../closed/N106-lone-reboot-withholds-the-living.md)).
- **Why no answer is right:** The node reads just the same if its clock was behind, and the reboot has put it right. Then the payment is seconds old, and no other node has it, so a 503 keeps it from its payee for good. To let feeds skip it does the same.
- **The argument was tried by a tester who did not write it,** on release 0.3.0. No input was found that separates those two histories. But the node had evidence in two forms, which are fixed: [W1554](../closed/W1554-step-at-boot-revives.md) and [W1555](../closed/W1555-uptime-is-not-counted.md).
- **Evidence that is still not used:**
  - After one OK by a stale clock, the older payments' stamps are still vouched for. But hiding has one bound for all stamps, and that OK's may be the earliest.
  - The uptime counts only with an `/etc/machine-id`, and less the old uptime if that was smaller.
- **Test:** The case `lone_node_serves_what_expired_in_a_power_cut` is expected to fail. `lone_node_counts_a_reboots_downtime` is the other history, and demands 200.
  The first case, `rebooted_lone_node_serves_expired_payments`, passes now, but only since its reboot leaves the uptime running.
