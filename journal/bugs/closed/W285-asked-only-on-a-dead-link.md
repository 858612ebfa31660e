# W285: a peer with two links was asked only on the dead one, and denied

- **State:** fixed.
- **Found by:** Testing of the answers.
- **How it showed:** The first GET after one of two connections fell silent gave 404, in 4 of 4 networks.
- **Cause:** The silent link was excused, and the other had been left out of the wave.
- **Fix:** Silence refuses, by [the one rule](../../decisions/every-peers-no.md). If a link ends early in a wave, the other is asked.
- **Test:** `what_a_paused_peer_has_accepted_is_not_denied`; on real nodes, `peer_is_asked_only_on_its_dead_link`.
- **Cost:** Misses get 503 until the dead link ends, after 10 s, though the peer answers on the other.
- **Failed attempts:** To let a no on either link do was dropped on paper: two nodes may share a key by mistake.
