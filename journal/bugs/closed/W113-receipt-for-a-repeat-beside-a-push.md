# W113: `relayed: true` for a repeat that was only announced

- **State:** fixed.
- **Found by:** the attack on the fixes of W81 and W107. It is older than those.
- **How it showed:** After a cut, a client asked again with `until=relayed` while another was paying. Its only peer lacked 6 to 10 of the 10 that were called relayed.
- **Cause:** A repeat may not be pushed, but shared a batch with new payments. Those were pushed with the batch's receipt, and the repeats only announced.
- **Fix:** A batch with a receipt is pushed only if all of it may be.
- **Test:** `protocol: nor_is_it_if_a_member_may_not_be_pushed`, and the case `relayed_true_for_a_repeat_beside_a_push`.
- **Cost:** New payments that share a batch with a repeat take a round trip more.
