# T2082: `submit` stalled behind stale lines that its frozen node had announced

- **State:** fixed.
- **Found by:** T2074's case, which failed once in twelve runs with the first form of its fix.
- **How it showed:** No line was answered in 100 s beside a ready spare. With the hub paused for 0.3 s or more before the freeze, that happened in four runs of four.
- **Cause:** The node had named those payments to a peer, and not delivered them. The spare then cannot tell whether they are repeats, and says `busy` in place of `clock` until they expire. Only `clock` made a line stale.
- **Fix:** While one of the client's nodes is out of reach, that `busy` counts as `clock` does for [the wait of a stale line](../../decisions/stale-lines.md). The line is not called too old, only unconfirmed.
- **Test:** `they_also_give_way_if_the_spare_cannot_tell_whether_they_are_repeats`, and the case `announced_stale_lines_stall_submit`.
- **Cost:** A spare that takes over 10 s to catch up may later have accepted such a line, which now ends as unknown.
- **Not changed:** If all of the client's nodes answer, the line keeps its whole patience, since they are then most likely catching up.
