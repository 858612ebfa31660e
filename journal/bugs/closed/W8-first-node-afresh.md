# W8: the first node of a network, started afresh, denied before it had caught up

- **State:** fixed.
- **How it showed:** It answered 404 and `clock` for a payment that its peer held.
- **Cause:** It had no seed, and the address book has only listeners.
- **Fix:** The file `has-had-peers`.
- **Test:** `the_first_node_of_a_network_is_that_no_longer_once_it_has_had_a_peer`; the case `first_node_started_afresh_denies`.
- **Cost:** A node that has ever had a peer denies nothing while it has none.
- **Not covered:** Release 0.1.0 did not write that file. So a seedless listener whose peers all dialled in counts as the first again after its upgrade, until one is back, and says 404 meanwhile.
  Its folder is like that of a listener that never had a peer, which must count as caught up. [The runbook](../../../docs/runbook.md#upgrading) has the operator make the file.
