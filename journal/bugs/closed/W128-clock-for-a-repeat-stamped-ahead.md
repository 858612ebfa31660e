# W128: a node that had not caught up said `clock` to a repeat that was stamped ahead

- **State:** closed. `busy` was the right answer, and the contract's order now says so. `before_a_catch_up_a_stamp_that_is_too_new_gets_clock_only_if_no_node_could_have_taken_it` has replaced the expected failure.
- **State at `c1710f9c`, which the rest describes:** the denial is fixed. The order of refusals is broken for it, and stays so, since no answer keeps both: see below.
- **Found by:** testing of the core.
- **How it showed:** A wallet's clock was 100 s ahead, and a node's that had been cut off 40 s behind. That node told the wallet to stamp anew what another had accepted.
- **Cause:** What was left of [W24](W24-clock-behind-denies.md). Only a stamp that was too old counted as a possible repeat.
- **Fix:** So does one that is up to twice `max-clock-error` ahead, which is as far as readiness looks.
- **Test:** The case `clock_for_a_repeat_stamped_ahead`, and `node: a_wiped_node_denies_nothing_until_it_has_caught_up`. `a_stamp_that_is_too_new_should_get_clock_also_before_a_catch_up` is expected to fail.
- **Cost:** Until the node has caught up, such a stamp gets `busy` even if it is new.
- **The contract's order:** That puts `clock` before `busy`, and excepts only a stamp that is too old. It also says that a node that may lack something does not say that it is absent, and `clock` for a repeat says so. Here no answer keeps both.
  Take two runs that differ only in whether a node beyond the cut has accepted these bytes. This node acts alike in both. `clock` denies an accepted payment in the one, `busy` departs from the order in the other, and the stamp is too far out to be accepted.
  A 503 is never wrong, so it gives that, and only for stamps that a node within the allowed error could have taken. Our own clients send the same bytes again on either.
