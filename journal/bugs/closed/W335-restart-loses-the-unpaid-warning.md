# W335: one restart lost the warning that a debt had expired unpaid

- **State:** fixed. `16d6c9c3` has it.
- **Found by:** Testing of the record of clients' requests.
- **How it showed:** A holder died after 100 of 3,000 payments. The rest expired, and the node was restarted. A follower that resumed was not told `overdue`.
- **Cause:** That mark was kept only in memory, as was the one for a partition of a lifetime.
- **Fix:** Both are saved as `unpaid-before` in `state`. The next run goes by that once its own expiry has got as far, so a clock that was ahead warns nobody early.
- **Test:** Each story in `overdue.rs` now ends with a restart; `what_has_expired_unpaid_is_kept`; the case `restart_loses_the_warning_of_an_unpaid_debt`. The mark for a partition has no test across a restart.
- **Cost:** None.
