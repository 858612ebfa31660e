# W1415: a later batch on a stream could be given the first one's 401

- **State:** fixed.
- **Found by:** reading, in a test of the clients and connectors. 1,610 streams of real nodes did not show it.
- **How it showed:** With a scripted node: one batch is left unanswered, the next is accepted, and the stream ends with `unauthorized`. The second was reported as failed for good.
- **Cause:** `submit_all` gave the first failure to all batches under way, so as not to wait for each.
- **Fix:** Only a failure that leaves doubt is shared. After a refusal, each batch takes its own answers, which are there at once. The packages always did.
- **Test:** `a_batch_keeps_its_oks_though_an_earlier_one_is_refused`.
