# W173: a burst that filled its holder's line was denied for 13 to 17 s

- **State:** fixed.
- **Found by:** the testing of the core.
- **How it showed:** A listener with an uplink of 28 kB/s accepted 1,750 payments at once. Three nodes that had dialled it, and each other, answered 404 for those while they were coming.
- **Cause:** Its echoes waited behind the burst, or it refused to compare. As one peer of three it was excused, and it never got to show anything. Its deliveries counted only once their stamps were 4.5 s old, and only until its next full answer.
- **Fix:** All stamps are [unresolved](W40-backlog-among-shared-payments.md#a-range-whose-hash-differs) while such a peer's answer is late and it owes what it has announced. So they are while it is late or refuses, if it has lately been the first to bring a late stamp.
  That ends once its answers no longer queue, and what they have shown has come.
- **Test:** `protocol: a_burst_that_fills_its_holders_line_is_denied_only_while_it_could_be_on_its_way`, in which the last denial comes after about 3 s, where it came after 12 to 16. And the case `burst_behind_a_thin_uplink_is_denied`.
- **Cost:** A node refuses 404s and digests while one outbound peer is that far behind with its own clients' payments. Unless those are coming, it lasts 30 s at most.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
