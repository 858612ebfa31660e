# T1364: a customer at its share ended every slow upload of another

- **State:** fixed. It came with the fix of [H1351](H1351-refusals-on-streams.md), and was in no release.
- **Found by:** an attack on that fix.
- **How it showed:** One customer kept getting 429 for `fair-share`. Another, whose batch came at 25 kB/s, got `busy` at four tries of four, with half of the memory free.
- **Cause:** Unread answers count against a share, so a refusal has to call them in. It called in anybody's overdue loans, uploads too.
- **Fix:** It calls in only the refused customer's own unread answers.
- **Test:** `a_customer_at_its_share_loses_its_own_unread_answers_and_nobody_loses_anything_else`, and the case `customer_at_its_share_ends_anothers_slow_upload`.
