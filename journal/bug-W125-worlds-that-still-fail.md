# W125: the search with an oracle still finds wrong answers behind very slow backlogs

- **State:** open, and not traced.
- **Found by:** [that search](../docs/simulator.md#the-search-with-an-oracle), after [one record for each peer](one-record-for-each-peer.md).
- **How it shows:** In simulated worlds. In seed 3554, payments of 60 kB cross a line of 20 kB/s after a cut, and a node three links on denies some that its peer must know of. In seed 856, a node behind a capped peer is ready in the middle of such a backlog, and denies nothing.
- **Cause:** Not known.
- **Fix:** None was tried.
- **Test:** `protocol: and_in_those_that_are_known_to_fail` is expected to fail.
- **Cost:** None.
