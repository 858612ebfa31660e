# W280: lookups with `peers=true` got a prompt outbound peer excused

- **State:** fixed.
- **Found by:** Testing of the answers.
- **How it showed:** After 40 s of counting holders, about 2,900 of 12,000 answers were `absent` for what a capped outbound peer had accepted.
- **Cause:** Each `Unable`, also in a count, spent the peer's allowance of 30 s. It was then not needed for ten minutes.
- **Fix:** The allowance is gone ([the one rule](../../decisions/every-peers-no.md)).
- **Test:** `one_that_says_that_it_cannot_look_keeps_its_link_and_stops_them_until_it_can`; on real nodes, `capped_outbound_peer_is_excused_after_counting_holders`.
- **Cost:** That of the rule.
- **Failed attempts:** None.
