# T2086: stale lines among blank ones stall `submit`

- **Kind:** Late payments
- **Summary:** If most lines of its input are blank or malformed, its node dies and the spare comes late, `submit` can answer nothing for its whole `--patience` beside that spare.
- **State:** open. It is the rest of T2072. No fix has been tried.
- **Found by:** a test of the newest fixes to the clients.
- **Cause:** Such a line takes one of the 2,000 places for answers, but never enters the queue. So all payloads under way make one batch, the queue's head and channel are empty, and [stale lines](../../decisions/stale-lines.md) seem to hold up nobody.
- **Fix to try:** Tell the queue when the reader waits for a place.
- **Test:** The case `stale_lines_among_blank_ones_stall_submit` is expected to fail. It does not always show the stall: in the last three runs, answers went on after 24 to 27 s.
