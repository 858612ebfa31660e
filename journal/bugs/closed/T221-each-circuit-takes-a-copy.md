# T221: a load that fitted the cap fell ever further behind, since each circuit took a copy

- **State:** the delay is fixed. The copies remain.
- **Found by:** Testing of delivery.
- **How it showed:** 160 kB/s left in 2.5 copies under a cap of 300 kB/s, for four nodes beyond a full one. p99 was 24 to 30 s and growing, with no `busy`.
- **Cause:** A link's circuits count as one taker, so none is sent to the others. And their pulls did not hold clients back.
- **Fix:** That of [N103](N103-never-busy-behind-a-full-peer.md). p99 is 4.6 s.
- **Test:** `busy::pulled`, and the case `each_circuit_takes_its_own_copy`.
- **Cost:** **Half of that load is refused,** where `c1710f9c` carried all in 1.1 copies. Sending circuits to each other was not tried.
