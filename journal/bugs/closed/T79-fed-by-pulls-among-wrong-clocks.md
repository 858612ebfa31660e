# T79: a listener that is fed by pulls alone is hardly ever ready while clients' clocks are off

- **State:** closed, but for [a dialler's own payments](../open/T300-listener-fed-by-a-diallers-pulls.md). No answer was wrong, and all arrived in 2 to 6 s. So it was on `9969ad98` too.
- **Found by:** the testing of the core.
- **How it showed:** With no fault. Two listeners were joined only by a node that dials both, and the first took 1,000 tx/s. With all stamps 1.5 s ahead, the second was ready in none of 600 looks. With a tenth up to 100 s off, it was in 45.
  Thirty payments a second will do, if their stamps are up to 2.8 s off either way.
- **Cause:** A node that only dials floods nothing on, so the listener is always some seconds behind. With right clocks those are the flood's seconds, which nobody is asked about. Any other stamps are shown to it,
  and it then really lacks what its only peer holds. In stories, four signs of a backlog each end its proof: a large surplus, a history that has doubled, old stamps that pour in, and a record that is overdue.
- **Fix:** Each of those signs is needed in a heal, so the listener is fed by the flood instead. Once a peer has kept pulling a quarter of what other peers have just brought, a node that only dials
  subscribes to it too, and announces to it, for as long as it takes as much (`flood/conduit.rs`). That needs no new message, so a listener of an earlier release gains by it too.
- **Test:** `protocol: a_listener_that_is_fed_by_pulls_alone_is_whole_though_clients_clocks_are_ahead` and the four stories after it; the case `listener_behind_a_dialler_is_never_ready`.
- **Cost:** Such a node is announced to in place of being pushed to, which takes a round trip more. It begins about 4 s after the traffic does, and not below 1.3 payments a second.
- **Left:** A node whose `--max-upload` is less than twice the traffic does not do that. At first it did, and with a cap below the traffic it then turned two thirds of its own clients away.
  Nor does one whose line is full ([T94](T94-conduit-on-a-thin-line.md)). And its own clients' payments still go only to its `--first-hops`, so a fourth listener that has no other way to them is fed by pulls.
  Raise that setting there. To count those too was not tried: after each burst that peers pull, the node would upload to all of them.
- **Failed attempt:** Pulling a slice while the present passes through it, if it was claimed before that. At 30 tx/s with stamps up to 2.8 s off, the listener was then ready in 181 of 400 looks in place of 3.
  At 100 tx/s it was in 25, and at 1,000 in one. That was not worth racing the flood for.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
