# W196: a listener that was long down did not wait for its diallers of 0.1.0

- **State:** fixed. A listener that has no list of its diallers waits for so long only if it was itself down for five minutes.
- **Found by:** Testing of the operator's tools.
- **How it showed:** A listener was down for 321 s. It was whole after 18 s, and for up to 4 s denied what its diallers of 0.1.0 had accepted meanwhile.
- **Cause:** The wait was worked out from this release's longest pause between dials, which is 15 s. That of 0.1.0 is 30 s.
- **Fix:** A dialler that gave no pseudonym is taken to be of 0.1.0, and is waited for by that pause.
- **Test:** The case `old_diallers_come_back_too_late`, and the story `a_listener_that_was_long_down_waits_for_a_dialler_of_the_first_release`. Without the fix that denies after 18 s.
- **Cost:** If such a dialler never comes back, and no outbound peer vouches, the listener gives its first 404 after 33 s, and not 18.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
