# T2072: a `submit` that had run at speed still stalled behind stale lines

- **State:** fixed. No release has had it. 0.3.0 has T311 itself.
- **Found by:** a test of the clients and the API.
- **How it showed:** With `--patience 1h`, its node died and the spare came 5 s later. No line was answered in 90 s.
- **Cause:** A stale line gave way only if more input was waiting. But all 2,000 lines that `submit` may have under way had been in flight. They went back to the head of the queue, and the input's channel stayed empty.
- **Fix:** [One rule](../../decisions/stale-lines.md) for this and two other faults of T311's fix: lines in the head count as held up too.
- **Test:** `they_give_way_to_a_line_that_has_left_the_channel`, and the case `stale_window_stalls_submit_for_its_patience`.
