# W96: `verify` called a folder sound that could not start

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** With noise in `bans.txt` and its copy, `verify` said "Sound", and the start failed. It said the same of noise in `debts.txt`, `pool/synced` and `pool/roll`.
- **Cause:** It looked only at the segments, and took a damaged watermark or roll for none.
- **Fix:** It checks each small file that has a checksum or a form, but for `uptime`, which is not synced. A roll is damaged unless a crash or a full disk explains it, which they can for any of over 512 bytes. A start now mends the watermark, as it did the roll.
- **Test:** The case `verify_calls_a_folder_sound_that_cannot_start`; `verify_names_each_small_file_that_is_damaged`; the store's `a_flipped_bit_in_the_watermark_or_the_roll_is_found_and_a_start_mends_it`.
- **Cost:** None. The key file need not lie in the folder, and is checked by `tidewire config`.
