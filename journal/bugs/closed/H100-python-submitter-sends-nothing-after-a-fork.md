# H100: After a fork, a Python `Submitter` sent nothing

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** None of 4 payments had a result after 20 s, with a patience of 3.
- **Cause:** Threads do not survive a fork.
- **Fix:** The child starts with new locks and an empty queue. Submissions that it has inherited end there as `Unconfirmed`, without their callbacks, and the parent goes on sending them.
- **Test:** The case `python_submitter_sends_nothing_after_a_fork`.
- **Cost:** None known.
