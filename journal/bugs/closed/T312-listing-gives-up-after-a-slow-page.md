# T312: TypeScript's `follow: false` gave up at one failure after a slow last page

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** It raised `Unavailable` without a second try.
- **Cause:** The patience began before the last page was handed over, so the time of the caller counted.
- **Fix:** It begins with a failure, as in Python.
- **Test:** The case `typescript_listing_gives_up_at_one_blip_after_a_slow_page`.
- **Cost:** None.
- **A second form,** in both packages: after an earlier failure, the caller's time still counted. It is now left out (the case `listing_counts_its_callers_time_after_an_early_failure`).
