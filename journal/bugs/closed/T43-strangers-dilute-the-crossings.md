# T43: many strangers at a full node slow the crossing between its honest peers

- **State:** fixed, by [circuits](../../decisions/circuits.md) and by opening them faster in a crowd.
- **With circuits:** Each stranger added half a second until two honest peers met again. The worst of eight batches took 13 s among 40 strangers and 21 s among 70. Among 118, some took over 30 s.
- **Fix:** Nothing tells the two from the strangers, so all pairs must meet. A node that has more than eight circuits opens five a second in place of two. Among 118, five batches of five cross within 30 s. A node with several full peers still divides its openings among them.
- **Again:** A change of timing showed a batch that took over 30 s. The carrier shuffled each round anew, so two turns of one peer could be 47 s apart. A round of over 16 now keeps its order, and is shuffled only among 16 neighbours.
- **Cost:** Two and a half times the openings, only beside a full node with many peers that are not linked with each other.

## With the ferry

- **How it shows:** A full node is all that links two others. Strangers that have room dial it, take what it ferries, and pass nothing on. Payments crossed after 9 s among 4 of them, 21 s among 16, 131 s among 40 and 276 s among 100.
- **Cause:** The node pairs its peers in turn, ten times a second at most. The one pair that matters comes up ever more rarely, and nothing tells those two from the strangers.
- **Tried:** Each peer is now paired with the one that it has not met for longest, where that was drawn at random. That bounds the wait, but it still grows with the square of the peers.
- **Not tried:** Giving what one crossing has found to all other peers in turn. Any stranger could then fill the turns with payments of its own.
- **Test:** `rows::nor_do_many_that_have_room_and_pass_nothing_on` has 40 strangers, and failed with the ferry. `nor_do_they_if_they_take_all_other_inbound_slots` has 118.
