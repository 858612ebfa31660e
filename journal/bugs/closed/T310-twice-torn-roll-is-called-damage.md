# T310: two losses of power in a row could pass for damage

- **State:** fixed.
- **Found by:** the store's test `whatever_is_found_after_a_crash_…`, once one more write had shifted its seeds. It failed in one run of two.
- **How it showed:** A start counted damage to the `roll`. Nothing was lost.
- **Cause:** One loss of power left the roll's new bytes with its old length. Another, during the next start, gave it the new length, and so zeros for its last number. The check knew each of those, and not both at once.
- **Fix:** It leaves trailing zeros out. The segments that are there must still complete the checksum, so that hides no loss.
- **Test:** `a_roll_that_two_losses_of_power_have_torn_is_no_damage`.
- **Cost:** None.
