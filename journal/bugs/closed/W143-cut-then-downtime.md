# W143: a listener counted a dialler as gone only for its own downtime

- **State:** fixed.
- **Found by:** the testing of the core.
- **How it showed:** A link was cut, and 25 s later the listener was killed for 285 s. The dialler had slowed down by then, and 9 of 16 listeners denied its payment for up to 8 s.
- **Cause:** The list said only whether some had been gone for over a minute. And with over 32 diallers there was no list at all.
- **Fix:** It says whether all were linked, and else a minute is added. That is kept for any number of diallers. `verify` now checks the list too.
- **Test:** The case `cut_then_downtime_shortens_the_wait`, and `protocol: and_for_one_that_had_left_before_the_listener_went_down_however_many_there_are`.
- **Cost:** `diallers.txt` has two new words. A listener that restarts just after a dialler has left waits 11.5 s for it, unless an outbound peer vouches for it.
