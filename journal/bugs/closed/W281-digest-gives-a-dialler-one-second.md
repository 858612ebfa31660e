# W281: a digest gave a dialler 1 s, where 2.5 were promised

- **State:** fixed.
- **Found by:** Testing of the answers.
- **How it showed:** On a round trip of 1.2 s, 8 of 8 digests and whole listings had 9 or 10 of 41 payments.
- **Cause:** The barrier gave every inbound peer 1 s, and then took its open leg for clear.
- **Fix:** The barrier goes by [the one rule](../../decisions/every-peers-no.md).
- **Test:** `a_digest_waits_for_a_slow_dialler`; on real nodes, `digest_omits_what_a_slow_dialler_has_accepted`.
- **Cost:** A digest is refused if any peer but a stranger cannot finish in 4 s.
- **Failed attempts:** None.
