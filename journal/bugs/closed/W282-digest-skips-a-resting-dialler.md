# W282: after a dialler's pause, digests were given without asking it

- **State:** fixed.
- **Found by:** Testing of the answers.
- **How it showed:** After one pause of 4 s, the digest had 20 of 41 payments, in 8 of 8 networks.
- **Cause:** A late answer makes a link rest for up to 20 s. Meanwhile it was sent no question, and its open leg counted as clear.
- **Fix:** An open leg refuses, by [the one rule](../../decisions/every-peers-no.md). A prompt reply to the question that precedes each digest ends the rest, or the refusal would last those 20 s.
- **Test:** `and_asks_one_that_was_paused_during_the_last`; on real nodes, `digest_does_not_ask_a_dialler_that_has_paused`.
- **Cost:** That of the rule.
- **Failed attempts:** The first form of the story passed on the old code too.
