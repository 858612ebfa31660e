# W85: a new node denied the pool that it was copying, if the stamps were far ahead

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** It was ready at once, and denied for all 33 s of the copy.
- **Cause:** Only stamps up to twice `max-clock-error` ahead were opened, though it took them up to a `ttl` ahead.
- **Fix:** Whatever a peer that is believed shows moves that end. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `stamps_far_ahead_are_denied`, and `protocol: stamps_are_waited_for_however_far_ahead_they_are`.
- **Cost:** None.
