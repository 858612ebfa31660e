# W159: a kill between the saves of the time and of a list made a node forget whom to wait for

- **State:** fixed.
- **Found by:** the attack on the fix of [W152](W152-clock-put-right-in-steps.md).
- **How it showed:** As W152, with SIGKILL within one sync of the step, and syncs of 100 or 300 ms. Two or three nodes of six then denied what an outvoted holder had.
- **Cause:** A run reckons a step, or its downtime, from the saved time. That is saved side by side with `debts.txt` and `diallers.txt`, and can get there first.
- **Fix:** Each list says when it was true, so the order does not matter. The record of the time has how far the clock has been set forward in all runs together, and each outvoted peer has that sum as it was.
  The diallers have a date, and the downtime counts from that if it is earlier. Those that still seem linked after a pause count as gone since its start.
- **Test:** The case `kill_just_after_the_step_forgets_the_outvoted_holder`, `protocol: or_with_a_kill_that_leaves_the_new_time_and_the_old_debts`, and `node: and_is_no_later_than_the_time_at_which_its_list_of_diallers_was_true`.
- **Cost:** A listener saves `diallers.txt` as often as the time, which is every 30 s. That file, `debts.txt` and `expiry` each have one more number.
- **Attacked:** only by running its case again.
