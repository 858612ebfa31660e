# T55: a large network that starts among wrong clocks does not become ready

- **State:** fixed, twice. [The second time](#the-second-time) is below.
- **Found by:** the testing of crowds.
- **How it showed:** With no fault. 150 real nodes with 32 links started under 1,200 tx/s, with a tenth of the clients' clocks up to 50 s off. They were still comparing a minute later, at four times the CPU of 0.1.0. On 16 cores p99 was 61 s.
  With 5% of late stamps, one restart kept a line of three unready for 30 to 33 s, as it did in 0.1.0.
- **Cause:** Three things began again with each late stamp.
  1. A slice that kept gaining was never covered.
  2. While no node was whole, one that pulled anything from a peer that it had covered told the greatest doubt again. Its peers then covered it anew, pulled something, and so on.
  3. The last look waited until nothing from before the return was spreading.
- **Fix:**
  1. [The peer's fingerprint is kept](../../decisions/one-record-for-each-peer.md#what-went-wrong-on-the-way).
  2. Only a backlog raises the doubt again. A node offers the few slices that it has gained, and a lesser doubt counts once those have come (`readiness/gains.rs`). So a payment still goes five links, and a peer is covered twice.
  3. Once old stamps have kept coming for 6 s, and no backlog has, one look is final. By then a peer to which a backlog trickles has found that overdue, and says so.

  A node that has been unfed compares at once when its peer is fed again. Among late stamps it waited up to 3 s for that, at each link of a line.
  Also, a node visits its debtors as soon as no backlog is coming, since one debt of a stand-in that had made way held up all nodes for 30 s.
- **Test:** `protocol: late_stamps.rs` and `a_slice_that_never_stops_gaining_is_covered_all_the_same`; `sim: late_stamps.rs`; the case `restart_among_late_stamps_waits_out_the_timeout`.
- **Cost:** The offers. In the simulator, 30 nodes with 14 links and a quarter of the stamps late are ready 14 to 18 s after a start together, where they never were. One that restarts alone takes 10 to 14 s, where it took over 30.
- **Undone:** Offering only old stamps. A payment that was stamped ahead, and whose time had just come, was then denied three to five links from its holder, in 11 of 57 random starts (`nor_any_that_was_stamped_ahead`).
  A final look 6 s after every return. In `churn.toml` with right clocks and a fault every 2 s, one node in a thousand was then ready without a payment that another fault had just let go of.
  Following only what is open, in a comparison for the sake of a cover, saved 3% of the fingerprints.
- **Not tried:** Covering each peer anew at each step of its doubt. That is as sound, and needs no offers, but takes five covers of every link.
- **Left:** A dialler that leaves a debt in the first seconds still holds all nodes up [for 30 s](H32-all-wait-for-a-peer-that-was-behind.md).
- **On 150 real nodes,** one run each: `a21c845d` passed, with 1.6 s at p99. `203d670a` **collapsed**, with 44 s and 66% `busy`, on a machine whose processors were held up now and then. With 8 links it passed.

## The second time

- **Traced** in the simulator, on 56 nodes with 32 links that all restart under that load. With all the processor time that they wanted, none was ready for 35 s.
  Nodes that have become ready before the load begins show nothing of it, which may be why some runs passed.
- **Cause:** The repair raced the flood for the present.
  1. A pull of a slice that the flood is still filling brings what is in flight. That was a gain, which was offered at once to all peers, who pulled it and offered it in turn: 25,000 offered slices a second.
  2. Sweeps began that. To a node whose clock is off, the present is a part of history, and only comparisons knew better.
  3. Each comparison of such a node shows a second of slices that are half filled. All were pulled on speculation, from each peer in turn: 11,000 a second. Offers waited behind those for up to 8 s.
- **Fix:**
  1. Gains are offered only just before the doubt falls, so at most five times to a peer that nothing sets back.
  2. Sweeps too take a peer's present to be in flight.
  3. Such a slice is not pulled on speculation, and a claim ends once a later answer has covered its slice.
- **Measured** there: 55 of the 56 are ready after 15 s. They make a ninth as many pulls, and in the end use half the processor time.
- **Test:** `sim: nor_do_they_race_the_flood_meanwhile`, which took 8,600 pulls without the fix and 2,600 with it.
- **Cost:** If clocks differ, a miss that a count does not show may be found only by the next comparison or sweep.
