# W152: an outvoted holder was forgotten if the clock was put right in steps, or just before a restart

- **State:** fixed.
- **Found by:** the attack on the fix of [W59](W59-debts-among-wrong-clocks.md).
- **How it showed:** As W59, if the clock was put right in three steps, or the node was restarted within half a second of one.
- **Cause:** Each step was held against that peer's lead by itself. And the debt was saved later than the new time.
- **Fix:** All that the clock gains is added up, slewed or stepped, and the debts are saved in the same tick as the time.
- **Test:** The case `restart_just_after_the_step_forgets_the_outvoted_holder`, and `protocol: or_in_many_steps_with_a_restart_just_after_the_last`.
- **Cost:** The downtimes of several reboots add up too.
