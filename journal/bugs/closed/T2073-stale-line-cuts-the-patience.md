# T2073: a stale line cut the patience of the whole run to 10 s

- **State:** fixed. No release has had it.
- **Found by:** a test of the clients and the API.
- **How it showed:** `submit --patience 1h` dropped all its input when the spare restarted within a stale line's 10 s.
- **Cause:** The line's patience itself was shortened, for good. When its last round had no `clock`, that passed for a whole patience in which no node had served.
- **Fix:** [One rule](../../decisions/stale-lines.md) for this and two other faults of T311's fix: the 10 s are a time of their own, and end a line only in a round in which it is stale.
- **Test:** `the_run_keeps_its_patience_if_the_spare_is_away_at_the_end_of_their_wait`, and the case `stale_line_cuts_the_patience_of_the_whole_run`.
