# T55: a large network that starts among wrong clocks does not become ready

- **State:** open again: see the last line.
- **Found by:** the testing of crowds.
- **How it showed:** With no fault. 150 real nodes with 32 links started under 1,200 tx/s, with a tenth of the clients' clocks up to 50 s off. They were still comparing a minute later, at four times the CPU of 0.1.0. On 16 cores p99 was 61 s.
  With 5% of late stamps, one restart kept a line of three unready for 30 to 33 s, as it did in 0.1.0.
- **Cause:** Three things began again with each late stamp.
  1. A slice that kept gaining was never covered.
  2. While no node was whole, one that pulled anything from a peer that it had covered told the greatest doubt again. Its peers then covered it anew, pulled something, and so on.
  3. The last look waited until nothing from before the return was spreading.
- **Fix:**
  1. [The peer's fingerprint is kept](one-record-for-each-peer.md#what-went-wrong-on-the-way).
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
- **Left:** A dialler that leaves a debt in the first seconds still holds all nodes up [for 30 s](bug-H32-all-wait-for-a-peer-that-was-behind.md).
- **On 150 real nodes,** one run each: `a21c845d` passed, with 1.6 s at p99. `203d670a` **collapsed**, with 44 s and 66% `busy`, on a machine whose processors were held up now and then. With 8 links it passed. That has not been traced. `22499550`, which offers and pulls more, is the first suspect. No test in CI shows it.
