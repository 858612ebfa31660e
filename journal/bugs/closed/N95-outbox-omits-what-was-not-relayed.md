# N95: `submit --outbox` did not keep what was accepted but not relayed

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** The next run could not send the chain again, and advised `--outbox`, which was given.
- **Cause:** Only a success was kept.
- **Fix:** Whatever may spread is kept, in the folder and in the network's memory.
- **Test:** The case `outbox_omits_what_was_not_relayed`; `a_signal_ends_submit_only_once_it_has_named_and_kept_what_was_under_way`; the row `outage_outlasts_the_patience` of `clients/tests/faults.py`.
- **Cost:** A file for each unconfirmed line too.
