# W410: a backlog looks new to a node whose clock is behind

- **State:** fixed.
- **Found by:** the switch to [the replay](../../decisions/replay.md), which took one Survey off a thin line. No replay runs in that story.
- **How it showed:** A listener whose clock was 14 s behind pulled a backlog of 100 over 1,000 B/s. It went on saying that it was whole, so a peer that had just restarted said so too, and lacked 43.
- **Cause:** Only old stamps count as a backlog being delivered. By the listener's own clock these were of the present.
- **Fix:** A pulled stamp also counts if it is old by the clock of the peer that sent it. A peer gains nothing by lying about that, since it could as well send old stamps.
- **Test:** `absence::one_whose_peers_clocks_are_behind_waits_for_a_backlog_that_is_spreading`, unchanged. It had passed by its timing.
