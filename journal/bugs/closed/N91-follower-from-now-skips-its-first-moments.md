# N91: A follower from "now" skipped its first moments

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** 40 ms from the node, 19 of 20 payments that were made just after the follower were skipped.
- **Cause:** W131's fix took a prompt answer with no margin, so the start was late by the request's way. Rust and the browser's wallet did the same.
- **Fix:** Every request has a margin, of 20 ms at first, and only an answer that comes within it is taken. The browser's wallet begins with a second.
- **Test:** The case `follower_from_now_skips_its_first_moments`; `now_is_when_the_follower_was_made` in `clients/tests/reading.py`; `or_only_a_little_slow`.
- **Other options:** A fixed margin of 0.5 s would save a request, but give more of what came before.
- **Cost:** It may give what was admitted just before it was made, so two tests now leave a gap. Far from its node it takes two or three requests to start.
