# T730: in a burst, a batch with `until=relayed` waits 3 to 10 s

- **State:** fixed.
- **Found by:** a trial as a user.
- **How it showed:** Four senders of 1,000-payment batches on three healthy nodes. Every stall came with `skipped_announcements` at the peers.
- **Cause:** Until the flood is heavy, a peer keeps one full announcement of a link that has earned nothing. It dropped the others, and their sender tried another peer after 3 s.
- **Fix:** A first hop behind an `AckNow` is kept while fewer than 65,536 short IDs wait in all. [The journal](../../decisions/prompt-receipts.md) has the figures.
- **What is left:** A peer of 0.2.1 still drops them.
- **Test:** The story `a_burst_for_which_payers_wait_gets_its_receipts_over_a_cold_link`.
