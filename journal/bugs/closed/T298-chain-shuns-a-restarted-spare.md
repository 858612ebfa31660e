# T298: a chain shunned an idle spare that had been down at its one try

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** In all three clients, half of 600 links grew too old at a limited node. A spare without a limit had been back since the second second.
- **Cause:** The fix of [T289](T289-limited-payer-shuns-a-spare.md) gave a chain one try at other nodes in ten minutes, and a refused connection used that up.
- **Fix:** That of [T299](T299-chain-sticks-to-a-slower-spare.md). Only a limit that a node has shown speaks against it.
- **Test:** The case `chain_shuns_a_spare_that_was_restarting`.
- **Cost:** A spare that is down is dialled in each round, as it is for payments without parents.
