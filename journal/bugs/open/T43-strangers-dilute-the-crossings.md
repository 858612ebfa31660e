# T43: many strangers at a full node slow the crossing between its honest peers

- **State:** open. In these stories everything arrived, and nothing was denied meanwhile.
- **How it shows:** A full node is all that links two others. Strangers that have room dial it, take what it ferries, and pass nothing on. Payments crossed after 9 s among 4 of them, 21 s among 16, 131 s among 40 and 276 s among 100.
- **Cause:** The node pairs its peers in turn, ten times a second at most. The one pair that matters comes up ever more rarely, and nothing tells those two from the strangers.
- **Tried:** Each peer is now paired with the one that it has not met for longest, where that was drawn at random. That bounds the wait, but it still grows with the square of the peers.
- **Not tried:** Giving what one crossing has found to all other peers in turn. Any stranger could then fill the turns with payments of its own.
- **Test:** `protocol: nor_do_many_that_have_room_and_pass_nothing_on` is expected to fail.
