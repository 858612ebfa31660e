# W342: a stranger that was out of budget could have its older payments denied

- **State:** fixed. It was what was left of [W322](W322-stranger-that-cannot-look.md).
- **Found by:** Reading that fix against the promises. It was never shown on real nodes.
- **How it showed:** In a story, a dialler holds a payment that is not of its present run, and has delivered nothing on its link. Lookups have used up its budget, so it replies `Unable`. Its listener gave 404.
- **Cause:** A stranger's bare `Unable` is passed over, and without a budget it proved only the submissions of its present run.
- **Fix:** It also proves the newest 65,536 that its pool held at the start, and what its disk has given back since (`Earlier` in `denial/own.rs`). It reads those once, when a budget first runs out.
- **Test:** `nor_is_it_if_its_disk_has_given_that_back`, which is the story that showed it. One with a real restart got no 404 even without the fix, so that half has no test of its own.
- **Cost:** Up to 4 MB more, and one reading of that many index entries, only at a node whose budget has run out.
- **Attacked:** By reading, an older payment than those can still be denied, and so can one in a digest whose comparison the stranger refuses. A story with 70,000 later payments got no 404. The digest was not tried.
- **Not built:** A budget of its own for each new outbound link. The listener's own clients can use up that one too.
