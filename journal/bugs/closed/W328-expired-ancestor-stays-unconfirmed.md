# W328: one expired link left a chain `Unconfirmed` for ever

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** After a cut of a `ttl`, each new link was accepted and relayed, and yet ended `Unconfirmed`. `16d6c9c3` does not have it.
- **Cause.** The packages asked for a receipt for every unconfirmed ancestor, and an expired one can get none.
- **Fix.** An ancestor that has expired by the confirmed clock needs none, since no peer waits for it.
- **Test.** The case `expired_ancestor_leaves_a_chain_unconfirmed_for_ever`.
- **Cost.** None.
- **Considered.** Taking the node's `clock` for that. Behind a load balancer, a node that merely lacks a living ancestor says the same.
