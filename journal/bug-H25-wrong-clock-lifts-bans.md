# H25: a moment of a wrong clock lifted bans for good

- **State:** fixed.
- **How it showed:** A ban of an hour was gone after the clock had been three hours ahead for half a second.
- **Cause:** A ban was deleted as soon as the wall clock had passed its end.
- **Fix:** It is kept until its room is needed, and is in force whenever the clock is before its end.
- **Test:** `a_ban_that_a_wrong_clock_ended_is_back_once_that_is_put_right`.
- **Cost:** `bans.txt` also lists bans that have ended, 1,024 in all at most. While the clock is ahead, the peer can still link.
