# H25: a moment of a wrong clock lifted bans for good

- **State:** fixed.
- **How it showed:** A ban of an hour was gone after the clock had been three hours ahead for half a second.
- **Cause:** A ban was deleted as soon as the wall clock had passed its end.
- **Fix:** It is kept until its room is needed, and is in force whenever the clock is before its end.
- **Test:** `a_ban_that_a_wrong_clock_ended_is_back_once_that_is_put_right`.
- **Cost:** `bans.txt` also lists bans that have ended, 1,024 in all at most. While the clock is ahead, the peer can still link.
- **Attacked:** Two holes, both mended. A new ban in a full list dropped all that seemed to have ended, and now drops the one that ends first (`a_full_list_makes_room_by_the_one_ban_that_ended_first`).
  And a ban that was lifted while the clock was ahead came back at a restart (`a_ban_that_is_lifted_while_the_clock_is_wrong_stays_lifted`).
  A real node was killed and restarted while its clock was three hours ahead. Once that was put right, the banned peer's link was closed, and it stayed out.
