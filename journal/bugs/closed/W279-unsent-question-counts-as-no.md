# W279: a far dialler's payments were denied without its being asked

- **State:** fixed.
- **Found by:** Testing of the answers.
- **How it showed:** While one client kept 32 lookups under way, 11 and 15 of 60 GETs by another gave 404.
- **Cause:** A link may owe replies to 64 kB. Legs that found no room waited in random order, and one that was never sent counted as the peer's lateness.
- **Fix:** An unsent leg is not a no, by [the one rule](../../decisions/every-peers-no.md), even a prompt stranger's. The oldest wave goes first, and no more IDs are let in while one is held back, so clients take their turns.
- **Test:** `nor_what_a_far_dialler_has_had_no_room_to_be_asked_about`; on real nodes, `far_dialler_is_not_asked_while_lookups_are_many`.
- **Cost:** Misses go at the pace of the farthest peer: about 6,400 for each of its round trips.
- **Failed attempts:** None.
