# T295: on lines that jitter, a short pause left a busy node unready for 10 s

- **State:** fixed. [The rule for crowds](../../decisions/crowds.md) had caused it.
- **Found by:** testing of the fixes for heals and crowds.
- **How it showed:** All was fetched in 0.6 s, but it was ready only after 7 to 11 s, against 1.0 to 1.4 s before.
- **Cause:** Its proofs waited for permits, of which its 24 outbound links got two a second between them.
- **Fix:** While [nothing but echoes shows a delay](../../decisions/crowds.md#crowds-that-may-be-jitter), every proof that an unready node waits for has a permit. What a proof must show is unchanged.
- **Test:** The case `crowd_keeps_a_node_unready_after_a_short_pause` is now ready after 2.0 s.
- **Failed attempt:** `4d3bad11` remembered a reported delay for only a second. In a run where half of 100 nodes paused, that would have let proofs through at 19 of them, soon after a real delay.
- **Cost:** It is still a second slower than before crowds, since peers get that long to report a delay.
