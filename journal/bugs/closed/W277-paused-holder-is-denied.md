# W277: a holder's pause of 2 s got its payments denied

- **State:** fixed.
- **Found by:** Testing of what the known issues left out.
- **How it showed:** Two seconds into the pause, 92 of 100 accepted payments were `absent`, and the digest counted 9 of 101, with the link still up; 3 of 3 runs.
- **Cause:** A peer was excused after 2 s of silence, in both `denial/wave.rs` and `check/barrier.rs`, so that a frozen peer would cause no 503.
- **Fix:** Both excuses gave way to [the one rule](../../decisions/every-peers-no.md).
- **Test:** `what_a_paused_peer_has_accepted_is_not_denied`; on real nodes, `paused_holder_is_denied_after_two_seconds`.
- **Cost:** A frozen peer stops all 404s and digests until its link ends, after 10 s. What it had not shown by then is beyond a partition.
- **Failed attempts:** None.
