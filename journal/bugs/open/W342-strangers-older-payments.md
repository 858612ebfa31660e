# W342: a stranger that is out of budget can have its older payments denied

- **State:** open. It is what is left of [W322](../closed/W322-stranger-that-cannot-look.md).
- **Found by:** Reading that fix against the promises. It has not been shown on real nodes.
- **How it shows:** In a story, a dialler holds a payment from an earlier run, and has delivered nothing on its link. Lookups have used up its budget, so it replies `Unable`. Its listener gives 404. By reading, the same goes for a digest whose comparison it refuses.
- **Cause:** A stranger's bare `Unable` is passed over, and without a budget it proves only the last 65,536 submissions of its run.
- **When it ends:** With its first delivery, which its first comparison brings about. What it has only shown by then, and no client has asked for, [lapses](../../decisions/when-evidence-ends.md) if it leaves.
- **Test:** `nor_should_it_be_if_it_has_that_from_an_earlier_run` is expected to fail.
- **Attempts:** W322's fix, and the two that it names. To look without any budget would let one listener take a core with 3 MB of questions a second.
- **Left to try:** A budget of its own for each new outbound link.
