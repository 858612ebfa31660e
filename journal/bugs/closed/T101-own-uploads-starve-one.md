# T101: on a thin line with a short queue, `submit` starves some of its own uploads

- **State:** fixed.
- **Found by:** running the case of [H77](H77-submit-whole-floods-a-thin-line.md) again and again.
- **How it shows:** At 256 kbit/s behind a queue of 64 kB, one to three lines of 200 got no ID, in six runs of nine. In those that were looked at, the node held them all.
- **Cause:** Traced with `ss`. Up to 128 KiB are under way, on a dozen connections. Those that get through send the next payment at once, and so keep the queue full.
  One whose packet finds it full is tried again by the kernel only after seconds, and with one segment. Its try ends after 20 s, and the patience of 30 s leaves room for only one more.
- **First idea, not built:** It could start no new line while an older one is overdue, so that the queue drains.
- **Fix:** [One batch at a time](../../decisions/submit-in-batches.md), so there is no other upload to starve it.
- **Test:** The case `submit_whole_floods_a_thin_line`; `nothing_more_is_sent_while_a_batch_is_under_way`; `batches_settle_at_what_a_line_carries_in_two_seconds`.
