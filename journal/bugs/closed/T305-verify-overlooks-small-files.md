# T305: `verify` overlooked damage to three small files

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** "Sound" after a flipped bit in `pool/lost` or in a `*.count`, and with `state` removed. No payment was lost.
- **Cause:** It checked what a start complains of, and a start does without each of these in silence.
- **Fix:** It checks all three. A `.count` is not synced, so one that is short or has a sector of zeros still passes for a crash.
- **Failed attempt:** At first a converted pool of `c1710f9c` was called damaged, since its entries may have a tail of just the same length. The tests of `migrate` showed that. The new tail's length is odd, and it ends in a byte that no torn write leaves.
- **Test:** The case `verify_overlooks_files_of_the_pool`, and `a_flipped_bit_in_an_entry_or_in_the_list_of_losses_is_found`.
- **Cost:** The node does not mend a `.count`, so `verify` lists it until its segment has expired.
- **What is left:** [T306](../open/T306-zeroed-roll-passes-for-a-crash.md).
