# T203: `verify` exited with 3 after crashes alone

- **State:** fixed.
- **Found by:** testing of the operator's tools, as a lead.
- **How it showed:** For a torn copy of `state`, or a `.quarantined` that a crash during a renaming had left.
- **Cause:** Any copy that failed its checksum, and any file in quarantine, was damage.
- **Fix:** A file in quarantine is harmless if it reads to its end and the pool has all its records. A copy of `state` is if the other is intact, and it is text of over one sector that differs in more than a byte. Both are still named.
- **Test:** `nor_is_a_second_copy_that_a_crash_has_left_in_quarantine`, `a_copy_of_the_state_that_a_loss_of_power_has_torn_is_no_damage_but_a_flipped_bit_is`.
- **Cost:** An edit of one copy of a long `state` passes for a tear.
