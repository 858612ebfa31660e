# H118: a waiting child was accepted after its token had been replaced

- **State:** fixed.
- **Found by:** testing of the operator's tools.
- **How it showed:** A child waited for its parent, a reload replaced the token, and the parent came a second later. The old token got `accepted`. That could go on for 8 s.
- **Cause:** The token was checked at the head and at the end of the body, and the driver knew nothing of it.
- **Fix:** A batch keeps what it was let in by. After each reload the driver cuts those short that would no longer be let in, imports too.
- **Test:** `node: a_child_stops_waiting_when_its_sender_loses_the_right_to_submit_and_no_other_does`, and the case `waiting_child_outlives_its_token`.
- **Cost:** The child gets `busy` and not 401, since other members of its batch may have been taken. The next try gets 401.
