# W155: the search with an oracle still finds wrong answers behind very slow lines

- **State:** open. Each was shrunk, and none was traced to its end.
- **Found by:** [that search](../docs/simulator.md#the-search-with-an-oracle), on fresh seeds after [W125](bug-W125-worlds-that-still-fail.md).
- **How it shows:** In about one simulated world in 2,000, nearly always with payments of 60 kB on a line of 5 kB/s or behind a cap.

  | Seed | |
  |---|---|
  | 303990 | A node whose only outbound peer is full denies a payment that its own dialler has been sending for 10 s |
  | 306972 | One of two seeds has fewer than the node, sends only orphans, and is paused. That is [W40](bug-W40-backlog-among-shared-payments.md)'s kind |
  | 303976 | A node two links behind one that had been full denies one payment, 14 s before it expires |
  | 307489 | A node behind a capped peer is ready in the middle of a backlog, and denies nothing |
- **Cause:** Not known. The first two fail on `c1d0e577` too.
- **Fix:** None was tried.
- **Test:** `protocol: a_large_payment_is_slow_to_leave_a_dialler_beyond_a_full_node` and `one_seed_of_two_has_fewer_sends_orphans_and_is_paused` are expected to fail.
- **Cost:** None.
