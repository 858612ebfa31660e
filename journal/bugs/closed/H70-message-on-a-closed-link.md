# H70: the relay sent on a link whose end it was just being told of

- **State:** fixed.
- **Found by:** the random trial of arbitrary messages, in CI.
- **How it showed:** `nothing_panics_the_relay_or_leaves_a_client_unanswered` failed in a rare run, with "a message on a closed link". A real node drops such a message.
- **Cause:** The relay reads its clocks before it looks at an input. If the wall clock had just been stepped, it told all peers that it is keeping what has expired, also the one whose close was that input.
- **Fix:** What is still queued for a link is taken back when it is reported closed, whatever queued it.
- **Test:** `protocol: nothing_is_sent_on_a_link_that_closes_just_after_the_clock_is_stepped`.
- **Cost:** None.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
