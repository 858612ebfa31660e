# T311: while a spare is down, one stale batch stalls `submit` for its patience

- **Kind:** Late payments
- **Summary:** After an outage longer than `max-clock-error`, `submit` can stall for the rest of its patience while one of its nodes is still down.
- **State:** open. `16d6c9c3` wrapped such a batch anew, and so could pay twice.
- **Found by:** testing of the clients and connectors.
- **How it showed:** With `--patience 1h`, a node died with a batch under way, and was back after `max-clock-error`. No line was answered in the next 30 s.
- **Cause:** A line that may have been stored is given up early only once every node has found it too old. Payloads keep their order, so it stays at the head.
- **Fix:** None was tried.
- **Not built:** To give it up at the word of one node. The node that is down may hold it, and would then say `accepted`.
- **What is left:** To set such lines aside, as whole transactions are.
- **Test:** The case `one_stale_batch_stalls_submit_while_a_spare_is_down` is expected to fail. It passes if the batch had not yet left.
