# W1256: an import that was not complete ended a gap

- **State:** fixed.
- **Found by:** tests of the operator's tools and of the core.
- **How it showed:** A dead node had left a `held_alone` gap. An import of its folder failed on a full disk and was run again, and 95 of 100 sampled payments were then denied. The same followed a damaged record, a single segment, an interruption, or a last batch that was exactly full.
- **Cause:** The gap ended at any empty list of IDs, once any request had asked about the claim's last ID. The command sent an empty list as its probe, at its end whatever the verdict, and as an empty last batch.
- **Fix:** An empty list means nothing, and the command sends none, since an older node would still heed it. Only with a verdict of 0 on a whole pool does it say `complete`, and that one request carries all the proof. The gap remembers nothing between requests.
- **Test:** The cases `incomplete_import_ends_a_gap`, also with `--damaged` and `--one-file`, and `only_the_holders_own_folder_ends_its_gap`, which sends an older command's requests.
