# W120: `wallet.py`, `get` and `watch` ended with status 1 when an answer was lost

- **State:** fixed. It was W94 in other places.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** A gateway passed a payment on, and answered with a 504 of its own in JSON. And `get` printed to a full disk.
- **Cause:** `wallet.py` died for want of a `code`. A failure to print had the status of "not held".
- **Fix:** The first counts as no answer, and the second ends with 3.
- **Test:** The case `exit_1_when_an_answer_is_lost`, which CI runs.
- **Cost:** None.
