# T235: One outdated line made `submit` quit its whole input

- **State:** fixed. The fix of [W276](W276-submit-wraps-anew-what-a-dead-node-holds.md) caused it.
- **Found by:** testing of the clients' fixes.
- **How it showed:** After a node's pause of 9 s, with stamps that last 5 s, it answered 25 of 40 lines, though only one had failed.
- **Cause:** The queue took any payload's failure to mean that no node serves.
- **Fix:** An outdated line gets `-`, and the queue goes on: a node has just judged its stamp.
- **Test:** The case `submit_quits_its_input_after_a_pause`.
- **Cost:** None known.
