# T114: what a node keeps for its peers can take its clients' room

- **Kind:** Stops, warnings and costs
- **Summary:** If `max-clock-error` is a large part of the `ttl`, a nearly full node can be `busy` while it keeps what has expired for a peer.
- **State:** open. It is what was left of [N16](../closed/N16-newcomer-among-full-pools.md). No answer is wrong, and nothing is lost.
- **How it shows:** A nearly full node keeps what has expired for up to `max-clock-error`, while a peer asks about it. If that is over 3% of its pool, it says `busy` to clients meanwhile. With the defaults it is 1.6%.
- **Cause:** A newcomer whose clock is behind needs those transactions, and nothing tells a stranger from a newcomer.
- **Tried:** `2d40cc95` lent clients all of the peers' reserve, and not half. They could add 495 of the 2,400 that the test wants, and peers then had no reserve, so it was taken back. To keep no more than fits in the peers' reserve would bring N16 back for a short `ttl`.
- **Test:** The store's `nor_does_it_if_the_clock_error_is_a_large_part_of_the_ttl` is expected to fail.
- **Why it stays:** In that test a third of a full pool is kept for a peer, and clients are to get as much again. Both cannot fit within `--max-pool-size`. The choice is between `busy` for some seconds and payments that never reach a newcomer, and a refusal is the lesser harm.
