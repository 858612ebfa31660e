# W322: a stranger that replies that it cannot look has its payments denied

- **State:** open. It is what is left of [W278](../closed/W278-unable-counts-as-no.md).
- **Found by:** Reading the new rule against the promises. It has not been shown on real nodes.
- **How it showed:** In a story, a dialler that has delivered nothing on its link accepts a payment, and replies `Unable` with no proof, as it would if lookups had used up its budget. Its listener gives 404.
- **Cause:** A stranger's bare `Unable` is passed over like its silence. Otherwise anyone could stop all of a listener's 404s with that word.
- **Fix:** None. It ends once the dialler has delivered one transaction, or proves one ID of the same wave. Left to try: let a node that is out of budget still look among its own unbroadcast submissions.
- **Test:** `what_a_stranger_has_no_budget_to_look_for_should_not_be_denied`, which is expected to fail.
- **Failed attempts:** To heed that word was dropped on paper: `a_stranger_that_will_not_say_stops_none` sends the same replies, and demands the 404.
- **Another form,** with no test of its own: what a stranger has only shown, and no client has asked for, [still lapses](../../decisions/when-evidence-ends.md) after it has left.
