# T311: while the node that was sent it is down, one stale batch stalled `submit` for its patience

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** With `--patience 1h`, a node died with a batch under way, and was back after `max-clock-error`. The spare was still down. No line was answered in the next 30 s.
- **Cause:** A line that may have been stored was given up early only once every node had found it too old. Payloads keep their order, so it stayed at the head.
- **Fix:** The client notes at which addresses a try has left doubt. A node that is down, and is none of those, has no say. It could have the payment only from a peer, and then the node that says `clock` would have heard of it.
- **Tried:** `16d6c9c3` wrapped such a batch anew, and so could pay twice.
- **If the node that is down was sent the batch,** it may hold that, and would say `accepted`. So this form was first left open: to give up sooner has the user decide about a payment that may be paid.
  But the patience is for when no node serves, and here every later line spent it too. Now a line that all nodes in reach find too old waits 10 s more for the others, if later lines are held up by it.
  It then ends as it would have at the end of the patience: with status 3, its ID, and the word that it may still spread. It is never wrapped anew. A payment that holds up no other keeps its whole patience.
  - *Rejected:* to set the lines aside. That gains only 2,000 more, since answers are printed in order, and a run that follows a kill wraps all unprinted lines anew.
- **Test:** The cases `one_stale_batch_stalls_submit_while_a_spare_is_down` and `one_stale_batch_stalls_submit_while_its_node_is_down`.
- **Cost:** With a long `--patience`, up to a batch or two end as unknown, which the node would have confirmed if it had come back over 10 s after another.
