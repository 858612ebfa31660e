# T36: in an overload every listener took itself for one of few holders

- **State.** Fixed. It came with the fix of [T5](T5-heal-from-few-holders.md).
- **How it showed.** At 90 nodes and 32 links, on seed 1001, `overload.toml` and both `overload-fivefold-*.toml` took 23 to 25 s at p99. They had taken 11 to 13 s.
- **Cause.** Once admission is shut, the flood is small, the diallers pull much, and answers queue. So 33 of 36 listeners were *drained*, and each sent those that were behind to the next.
  Insisting earns only a share of the first copies, of which there were none. Diallers pulled 300 to 500 tx/s for ten seconds, on lines that carry 2,000.
- **Fix.** A node is not drained while the alarm is on and has lately shut it. The surge then took 11.8 s and kept every limit, and `overload.toml` 14.4 s.
  `overload-fivefold-start.toml` took 12.6 s, but has a throughput of 1.39, where its aim of 1.4 used to be met.
- **Test.** `a_node_whose_peers_all_want_the_same_slices_puts_them_off_but_not_in_an_overload`, and `listeners_do_not_turn_away_the_nodes_that_a_surge_has_put_behind`, which runs only [if asked](../../../docs/simulator.md).
- **Cost.** If few nodes hold a backlog during an overload that shuts them, they send repeats until the alarm ends, as they did before T5's fix.
  Strangers' alarm shuts no node, but can have that effect for 30 s after a real one.
- **Attacked.** With 8 links and one seed each, a sole holder on a thin uplink healed no later for the fix: beside false alarms (15 s), in a surge (15 s), and beside false alarms just after a surge (14 s, against 21).
  In a surge of 30 s through it and one other node it took 52 s, with the fix and without.
