# A burst waits at its origin

**Status:** current.

- **The problem.** To bound its memory, a listener remembers only about 1,024 announced short IDs, one full announcement, from a peer that has delivered nothing yet, and skips the rest.
  To its first-hop peers, a node that only dials is usually such a peer.
  So when its clients submitted thousands at once, most of them were announced in vain, and left to the repair.
- **The choice.** Such a node sends a first-hop peer one full announcement, and more only as receipts come. The rest waits in `flood/first_hop.rs`.
- **The number.** Of 15,000 submitted at once, 13,976 had no receipt after 5 s, and listeners pulled 61,656 copies. Now all have one, and 5 are pulled.

    cargo test -p tidewire-protocol --test stories a_burst_at_a_node_that_only_dials

## How we knew

Real nodes under an overload took 43 s at p99, and we suspected that their throttles shut late. A trace showed otherwise. For the last 20 s every throttle was open, nobody lagged, and all that arrived came by pulls, at 2,000 a second.
Just before, several nodes each had 3 to 6 MB without a receipt: clients that had been turned away had come back together. Their stamps were old by then, so what was pulled was not passed on.
The simulator's clients submit one by one, and had not shown it.

## What was tried

- **More room at the receiver** was not built. Anybody can take all 120 inbound slots, so that room is what bounds an attacker's memory.
- **The same limit for listeners.** One transaction in 20,000 of a slice that was being stuffed then missed the flood, for a reason that we did not trace. They do not need it: their submissions also go to their neighbours, which keep far more.
- **Leaving what waits out of the test for a thin uplink.** With small transactions, one announcement is less than that test's 192 kB, so a thin uplink was found too late.
- **Counting all that waits** (`6494cba`). A node with no first-hop peer was then `busy` for good, and 27 of the search's 1,400 seeds failed. Now it counts only behind a batch that was sent and has stalled.

One seed of the search, 700, has had `busy` without cause since about this change, and has not been traced.
