# H81: a peer that died silently amid a comparison left whole nodes without digests for two hours

- **State:** fixed. It came of the fix of [W40](W40-backlog-among-shared-payments.md#a-range-whose-hash-differs), and was in no release.
- **Found by:** the attack on that fix.
- **How it showed:** With one late stamp a second, a listener lost power. Up to a quarter of its diallers kept a debt that only it could settle, though it had nothing of its own. Once all 26 nodes refused.
- **Cause:** A late stamp in flight makes a hash differ. The answer to the split never came, and a silent peer passed for a slow one. One late stamp in the last 30 s made it pass for one that was delivering, too.
- **Fix:** An answer is late only if the peer has been heard until a second before that. And it leaves a debt only if it has sent old stamps since then.
- **Test:** `protocol: one_that_falls_silent_amid_a_comparison_is_not_slow_and_leaves_nothing_unproven`, and the cases `silent_death_leaves_a_debt_for_a_lifetime` and `silent_dialler_leaves_a_debt_for_a_lifetime`.
- **Cost:** A peer that has only differed, and is then silent, stops no denials, as before.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
