# T311: while the node that was sent it is down, one stale batch stalls `submit` for its patience

- **Kind:** Late payments
- **Summary:** After an outage of all its nodes that is longer than `max-clock-error`, `submit` can stall for the rest of its patience, until the node that was sent its last batch is back.
- **State:** fixed if the node that is still down was never sent the batch. Open if it was.
- **Found by:** testing of the clients and connectors.
- **How it showed:** With `--patience 1h`, a node died with a batch under way, and was back after `max-clock-error`. The spare was still down. No line was answered in the next 30 s.
- **Cause:** A line that may have been stored was given up early only once every node had found it too old. Payloads keep their order, so it stayed at the head.
- **Fix:** The client notes at which addresses a try has left doubt. A node that is down, and is none of those, has no say. It could have the payment only from a peer, and then the node that says `clock` would have heard of it.
- **Tried:** `16d6c9c3` wrapped such a batch anew, and so could pay twice.
- **Why the rest stays:** The node that is down may hold the batch, and would say `accepted`. To give up sooner than the patience has the user pay again for what may be paid.
  To set the lines aside gains only 2,000 more, since answers are printed in order, and a run that follows a kill wraps all unprinted lines anew. A shorter `--patience` ends the wait.
- **Test:** The case `one_stale_batch_stalls_submit_while_a_spare_is_down`. `one_stale_batch_stalls_submit_while_its_node_is_down` is expected to fail.
