# T76: a capped node with one peer never said `busy` at one and a half times its cap

- **State:** fixed. It was the same at `9969ad98`.
- **Found by:** testing of delivery.
- **How it showed:** With no fault. A node with `--max-upload 200kB` and one peer was offered 300 kB/s for 35 s. It accepted all, and p99 was 22 s and growing.
- **Cause:** All that the node had was a quick guess, with many excuses, and any of them could last. Once batches waited for 9 s it forgot them, and their receipts then told it nothing.
- **Fix:** [One rule](../../decisions/busy.md) that has no lasting excuse: queued batches keep taking seconds to reach a peer. And under a cap the node goes by its own queue. A batch is remembered for as long as a peer is taking it.
- **Test:** `busy::a_capped_node_with_one_peer_says_busy_in_time`, and the case `cap_is_never_noticed`.
- **Cost:** While the cap binds, submissions have one first hop. A burst of over 2 s of the cap meets `busy`, though it might have left in time.
