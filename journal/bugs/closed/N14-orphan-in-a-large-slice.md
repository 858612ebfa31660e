# N14: one orphan held up the repair of a large slice for minutes

- **State:** fixed.
- **How it showed:** The honest nodes of [the hostile network](../../../docs/fuzzing.md#a-hostile-network) took 280 s to agree on one slice. In a story, two nodes shared 20,000 transactions of a slice and had 3,000 more each. After 30 s each still lacked over 2,900.
- **Cause:** A slice that takes several pages, and has an orphan, is asked for as what the peer admitted after the node's own count. A peer that had no more than that sent nothing, and the claim passed for met. Each new claim began again with three transactions.
- **Fix:** After such an answer the pages go on. If they bring more orphans, the peer sends the whole slice in its order.
- **Test:** `orphans_in_such_a_slice_do_not_hold_up_the_rest_of_it`. The seed that took 280 s took 20 s.
- **Cost:** In the last case, what both held comes a second time.
- **Attacked:** Held. In 86 random stories of up to 80,000 transactions in a slice, with chains and lost parents, both ends had everything within 20 s. Five seeds of the hostile network that still take 60 to 100 s were traced. In each an operator's drop had left a node without links, for the minute or more that a drop lasts.
