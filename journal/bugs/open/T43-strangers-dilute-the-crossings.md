# T43: many strangers at a full node slow the crossing between its honest peers

- **State:** mostly fixed by [circuits](../../decisions/circuits.md). Everything arrives.
- **What you may still see:** Each stranger adds half a second until two honest peers meet again. The worst of eight batches took 13 s among 40 strangers and 21 s among 70. Among 118, some take over 30 s. A node with several full peers divides its openings among them.
- **Why it stays:** Nothing tells the two from the strangers, so all pairs must meet. Five openings a second would do, at two and a half times the cost beside every full node. That was not built.

## With the ferry

- **How it shows:** A full node is all that links two others. Strangers that have room dial it, take what it ferries, and pass nothing on. Payments crossed after 9 s among 4 of them, 21 s among 16, 131 s among 40 and 276 s among 100.
- **Cause:** The node pairs its peers in turn, ten times a second at most. The one pair that matters comes up ever more rarely, and nothing tells those two from the strangers.
- **Tried:** Each peer is now paired with the one that it has not met for longest, where that was drawn at random. That bounds the wait, but it still grows with the square of the peers.
- **Not tried:** Giving what one crossing has found to all other peers in turn. Any stranger could then fill the turns with payments of its own.
- **Test:** `rows::nor_do_many_that_have_room_and_pass_nothing_on` has 40 strangers, and failed with the ferry. `nor_should_they_if_they_take_all_other_inbound_slots` is expected to fail.
