# W32: the client wrapped a fresh payment anew on the word of a wrong clock

- **State:** fixed.
- **How it showed:** Behind a load balancer, a node whose clock was an hour out answered `clock`, and another answered the request for the status. The client made a second envelope, though the first was a second old.
  One node whose clock is put right between the two requests does the same.
- **Cause:** The client ignored the time in the verdict. It took any stamp before the status's time for too old.
- **Fix:** A `clock` counts only if its time is within `max-clock-error` of the status's. Otherwise the same bytes are sent again.
- **Test:** `a_payment_is_not_wrapped_anew_on_the_word_of_a_wrong_clock_that_another_seems_to_confirm`.
- **Cost:** None.
- **Attacked:** With a scripted balancer whose two clocks are just within `max-clock-error` of each other, which showed [W55](W55-wrapped-anew-though-still-good.md).
  A clock that is ahead by just under that can still have a stamp of a few seconds replaced, if the status is its own too.
