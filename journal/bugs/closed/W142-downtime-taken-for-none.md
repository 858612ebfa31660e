# W142: a real listener took its downtime for none, unless its machine had been rebooted

- **State:** fixed.
- **Found by:** reading, for [W141](W141-stale-diallers.md).
- **How it showed:** A listener that had run for over 10 s waited only 3 s for its diallers, however long it had been down. The cases of W77, W126 and W140 kill theirs sooner, and the stories have no such folder.
- **Cause:** It reckoned the downtime from the time that its folder gives the clock. That has the downtime added wherever the machine's uptime shows it.
- **Fix:** It goes by the time as it was saved.
- **Test:** The case `listener_takes_its_downtime_for_none`, and `node: the_time_at_which_it_went_down_does_not_have_the_downtime_in_it`.
- **Cost:** After a kill, the saved time is up to a quarter of `max-clock-error` old, so the wait for a dialler that does not come back is mostly 11.5 s.
