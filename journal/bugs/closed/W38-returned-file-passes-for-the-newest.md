# W38: a file that came back while all newer ones were away got its old place, behind a follower

- **State:** fixed.
- **How it showed:** Seed 88001840 of the store's seeded outages, in nearly every run: `the follower skipped one`.
- **Cause:** [W16](W16-returned-file.md)'s rule spares the newest segment, which may have yet to be entered. One that had been struck out passed for that if it was the newest to have a file.
- **Fix:** Nor is it the newest if a later run is on record.
- **Test:** `a_follower_is_given_what_comes_back_with_a_file_even_if_all_newer_ones_have_gone`, in the store's `vanishing.rs`.
- **Cost:** One more listing of the folder at a start.
- **Attacked:** by reading it against crashes and full disks at a start, and with 50 kills of a loaded node, after which no file was in quarantine.
