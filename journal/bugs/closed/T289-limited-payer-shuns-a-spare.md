# T289: payments with a parent grew too old at a limit, beside an idle spare

- **State:** fixed. The first fix of [T276](T276-spare-node-spoils-a-limited-chain.md) caused it.
- **Found by:** testing of the fixes for clients and replaced pools.
- **How it showed:** 600 children of one old payment stayed at a node that took 20 a second, while a spare had no limit.
- **Cause:** Any parent counted as a chain, and no other node was ever tried.
- **Fix:** Only a parent that is itself on its way counts. And a chain tries the other nodes at its first limit, and then once in ten minutes.
- **Test:** The case `limited_payer_fails_beside_an_idle_spare`.
- **Cost:** That try can waste some seconds of allowance.
