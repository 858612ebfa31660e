# W40: a node denied a backlog that it was being sent, if that lay among shared payments

- **State:** fixed for a new link, which is what a heal or a restart brings. The rest is [left in W1](bug-W1-denials-while-behind.md#still-open).
- **How it showed:** A whole node linked with a slow peer that had fewer in every slice, of which one in 200 was its own. It answered 404 for those during all the 30 s in which they were coming.
- **Cause:** Only a count or a sample showed a backlog, and neither did here.
- **Fix:** If pulls from a new outbound peer bring old stamps 2.5 s apart or more, that peer is put *on trial*: the node covers it as after an absence, and what it has described is unproven until then.
- **Test:** `nor_while_a_new_peer_delivers_whose_own_are_hidden_among_shared_ones`.
- **Cost:** Late stamps that the flood has missed look the same. So among wrong clocks a new link may cost one comparison of everything, and `not_ready` in place of 404 while that lasts. In the test, whose peer sends 500 B/s, that is 100 s.
  Among 30 simulated nodes, with a kill every 3 s and half of the clients' clocks wrong, nodes had unproven stamps for 1.8% of the time in place of 1.1%.
- **Not covered:** The time until the second delivery. And a peer that has been covered before: to try it anew at every such delivery would stop 404s again and again wherever clients' clocks are wrong. That was not measured.
