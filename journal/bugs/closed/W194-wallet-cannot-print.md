# W194: `wallet.py` said that an accepted payment would not spread

- **State:** fixed.
- **Found by:** Testing of the clients.
- **How it showed:** Its output was on a full disk. The node accepted the payment, and it ended with 1, so a caller would pay again. `curl.sh` did the same.
- **Cause:** Printing the ID could fail, and that was not caught. `submit` had the same bug, as W120.
- **Fix:** Both say so, and end with 3. The first form still ended with 1 if that message could not be written either.
- **Test:** The cases `wallet_py_says_not_spread_of_an_accepted_payment` and `wallets_say_not_spread_when_both_outputs_fail`.
- **Cost:** None.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
