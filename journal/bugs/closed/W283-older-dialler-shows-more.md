# W283: a dialler of `c1710f9c` showed that it had more, and was denied

- **State:** fixed.
- **Found by:** Testing of the answers.
- **How it showed:** 4 of 4 GETs gave 404 after 2.5 s, while the dialler answered each survey within 10 ms.
- **Cause:** A survey that differed only left the leg open, which at the deadline looked like silence.
- **Fix:** An open leg refuses, by [the one rule](../../decisions/every-peers-no.md). That holds for a stranger too, once it has answered.
- **Test:** `an_older_dialler_that_has_more_in_the_slice_has_not_said_no`; on real nodes, `older_dialler_that_shows_more_is_denied`.
- **Cost:** A stranger that poses as that release can stop all 404s while it is linked.
- **Failed attempts:** None.
