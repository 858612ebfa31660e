# W1800: the upgrade of a killed 0.2.1 filed the end of its log, however old

- **State:** fixed. No release had it.
- **Found by:** reading the code of [W1478](../open/W1478-upgrade-files-relayed-payments.md).
- **How it showed:** A relay of 0.2.1 was killed after 6 s without traffic, and upgraded after a `ttl`. It filed its peer's last 3 s of payments.
- **Cause:** The cure of L1220 counted the 3 s in which a submission may be unrecorded from the last admission, and not from the end of the run.
- **Fix:** They count from the last record, if that is later. They also end at the pool's watermark, beyond which nothing has had an OK.
- **Test:** The case `upgrade_of_an_idle_0_2_1_makes_letters_of_relayed_payments`, which needs a build of 0.2.1, and `a_start_tells_how_far_the_last_run_may_have_confirmed`.
