# W270: The packages said `Rejected`, and then sent that payment themselves

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** At each return of a token that had been refused for a moment, one rejected payment of each package reached the payee's node.
- **Cause:** A transaction entered the outbox when it was queued. Its child got `missing_parents`, and the submitter sent it as a lost ancestor.
- **Fix:** Nothing enters the outbox while it can still be rejected. Descendants of a rejected payment are rejected too.
- **Test:** The case `rejected_payment_is_sent_later_as_an_ancestor`; the row `tokens_are_refused` of `clients/tests/faults.py`.
- **Other options:** To remove it from the outbox on rejection was dropped on paper: a forked process, or another that shares the folder, may have a copy by then.
- **Cost:** A Python program that is killed between a node's OK and its result leaves no file of that payment. That was thought harmless, and was [N107](N107-python-outbox-lacks-what-was-accepted-before-a-kill.md).
