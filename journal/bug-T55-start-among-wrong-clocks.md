# T55: a large network that starts among wrong clocks does not become ready

- **State:** open, but for its smallest form.
- **Found by:** the testing of crowds.
- **How it showed:** With no fault. 150 real nodes with 32 links started under 1,200 tx/s, with a tenth of the clients' clocks up to 50 s off. They were still comparing a minute later, at four times the CPU of 0.1.0. On 16 cores p99 was 61 s.
- **Cause:** Two are known, both from simulated networks.
  1. A slice that kept gaining was never covered.
  2. While no node is whole, one that is delivered anything by a peer that it had covered tells the greatest doubt again. Its peers then cover it anew, are delivered something, and so on, for as long as there are misses to pull.
- **Fix:** For the first, [the peer's fingerprint is kept](one-record-for-each-peer.md#what-went-wrong-on-the-way). The 150 real nodes still fail (`408cbd72`, one run): p99 was 22 s, and 60% of the answers were `busy`.
  For the second, counting only stamps from before the node's return ended the cycle among 100 slow nodes with right clocks. It was not kept, since late stamps are such, and it would let a peer's stamps from the future go unannounced.
- **Test:** `protocol: a_slice_that_never_stops_gaining_is_covered_all_the_same` for the first. None shows the second yet. The case `restart_among_late_stamps_waits_out_the_timeout` is expected to fail: with 5% of late stamps, one restart keeps a line of three unready for 30 to 33 s, as it did in 0.1.0. That is not traced.
- **Cost:** None.
