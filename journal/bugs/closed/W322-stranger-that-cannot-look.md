# W322: a stranger that had no budget to look had its payments denied

- **State:** fixed for its own submissions. It was what was left of [W278](W278-unable-counts-as-no.md).
- **Found by:** Reading the new rule against the promises. It has not been shown on real nodes.
- **How it showed:** In a story, a dialler that has delivered nothing on its link accepts a payment. Lookups have used up its budget, so it replies `Unable` with no proof. Its listener gave 404.
- **Cause:** A stranger's bare `Unable` is passed over like its silence. Otherwise anyone could stop all of a listener's 404s with that word.
- **Fix:** A node that is out of budget, or cannot read, still looks among the last 65,536 submissions of its run, which it keeps in memory (`denial/own.rs`). One proof holds even a stranger to the rule. A reply that is cut short keeps its proofs first.
- **Test:** `what_a_stranger_has_no_budget_to_look_for_is_not_denied`. It spends a real budget. The story that it replaces forged the reply, as only a liar would.
- **Cost:** 1.5 MB at a busy node, and 4 MB once its budget has run out.
- **Left:** [W342](W342-strangers-older-payments.md).
- **Failed attempts,** both on paper. To heed the word fails `a_stranger_that_will_not_say_stops_none`. To heed it only when the asker has itself spent that peer's budget would give any stranger a veto at every listener with over 330 misses a second.
