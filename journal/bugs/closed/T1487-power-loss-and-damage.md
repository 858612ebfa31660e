# T1487: a loss of power and damage stop digests, though a replica has vouched

- **State:** fixed for a node that has given no OK in its last 2 s. For any other the doubt is right, and is listed with [T1507](../open/T1507-no-replica-can-vouch.md).
- **Found by:** a test of the fixes to losses and to the rules of time.
- **How it showed:** A node lost power 3 s after its last OK, and its newest segment was cut. All came back, but it and its peer refused digests and 404s until expiry.
- **Cause:** After its first OK, a run's pledge said that it might lack the last ones, and nothing can prove that range.
- **Fix:** After 2 s without an OK it is synced as complete. The next submission has that taken back while its own sync is under way. See [the decision](../../decisions/cost-of-the-pledge.md#resting).
- **Test:** The case `power_loss_and_damage_stop_digests_though_a_replica_has_vouched`, and `after_a_rest_a_loss_of_power_cannot_have_taken_an_ok_and_the_next_ok_ends_that_first`.
- **Cost:** Two more syncs for each pause of over 2 s between OKs. Only a repeat waits for one.
