# W159: a kill between the saves of the time and of a list makes a node forget whom to wait for

- **State:** open.
- **Found by:** the attack on the fix of [W152](bug-W152-clock-put-right-in-steps.md).
- **How it showed:** As W152, with SIGKILL within one sync of the step, and syncs of 100 or 300 ms. Two or three nodes of six then denied what an outvoted holder had.
- **Cause:** A run reckons a step, or its downtime, from the saved time. That is saved side by side with `debts.txt` and `diallers.txt`, and can get there first.
- **Tried:** Saving them in one tick narrowed it from half a second to one sync. The next step is to keep in each list the time at which it was true.
- **Test:** The case `kill_just_after_the_step_forgets_the_outvoted_holder` is expected to fail.
