# W1866: a peer that lacks early stamps counts as confirmed

- **State:** fixed. It was a part of [W1506](W1506-replica-that-was-behind.md).
- **Found by:** a test of the changes to the pledge and to replicas.
- **How it showed:** A peer on a thin line died while it lacked many payments that were stamped a minute ahead. After a kill and damage it vouched alone, and the node denied one of those.
- **Cause:** A peer was confirmed once it had agreed on all stamps up to the present.
- **Fix:** It must agree up to the pool's last stamp.
- **Test:** The case `replica_that_lacks_early_stamps_counts_as_confirmed`.
