# W171: a listener that was stopped as it woke from a pause forgot the pause

- **State:** fixed.
- **Found by:** testing of the core.
- **How it showed:** A listener was paused for five minutes, got SIGTERM and SIGCONT, and was started again. It denied for up to 6 s what a dialler held.
- **Cause:** The time was saved on waking, while its diallers still seemed linked. So the next run saw neither a downtime nor an absence.
- **Fix:** That of [W159](W159-kill-between-two-saves.md). The list keeps its old date until it is made anew, and then counts the pause for those that seem linked.
- **Test:** The case `stop_on_waking_wipes_out_the_pause`, and `protocol: and_though_it_is_stopped_just_as_it_wakes_from_a_pause`.
- **Cost:** A restart within 20 s of a long pause waits longer for a dialler that does not come back.
