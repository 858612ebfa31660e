# W18: `get` said "not held" of what its node held

- **State:** fixed.
- **How it showed:** With `--wait` and two nodes, if the first admitted it while the second was being asked. And for any 404,
  such as a proxy's, or a node's for a wrong path.
- **Cause:** A 404 from the start of the last round still counted at its end. The client looked only at the status.
- **Fix:** Only a round that begins when the time is up can end in "not held". A node's 404 for a transaction names it in
  `id`, and only that, or the exact words of release 0.1.0, counts. Any other 404 is a setback, and ends in status 3.
- **Test:** `a_wait_ends_with_a_look_at_every_node`, `a_404_does_not_stand_once_the_node_has_said_not_ready`,
  `only_a_nodes_404_about_the_transaction_means_that_it_is_not_held`. An older test took `{}` under 404 for "not held", and
  now sends a node's answer.
- **Cost:** One more round at the end of a wait. A wrong path is tried for the whole patience.
- **Attacked:** 20 arrivals at moments across a wait, beside a frozen, a dead and an old node, were all found. Old and new
  clients and nodes agree on "not held". The tests fail without the fix.
