# W78: in the middle of a catch-up a node turned ready, and denied

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** With no fault, for up to 2 s, of payments that its only peer had held for over a minute.
- **Cause:** Closing the last open range forgot all that the peer had shown, also in later stamps.
- **Fix:** Evidence takes out of the record only what it is about. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `end_of_a_catch_up_forgets_later_stamps`, and `protocol: the_end_of_a_catch_up_forgets_no_later_stamps`.
- **Cost:** None.
