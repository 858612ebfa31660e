# T313: beyond 64 MiB of early payments, a bridge reads the legacy pool again for each link

- **Kind:** Late payments
- **Summary:** Beyond 64 MiB of payments that are dated over an hour ahead, a bridge takes seconds for each link of such a chain.
- **State:** open. The fix of [W341](../closed/W341-children-double-during-a-restart.md) caused it, and stays, since that was a wrong answer.
- **Found by:** testing of the clients and connectors.
- **How it showed:** The child of a chain of 60 that was dated over an hour ahead crossed after 88 s and 42 replays.
- **Cause:** `recall` names only the nearest parent as missing, and learns of the next when that has come.
- **Fix:** None was tried.
- **What is left:** To recall all early payments that are near at once.
- **Test:** The case `bridge_reads_an_early_chain_again_link_by_link` is expected to fail.
