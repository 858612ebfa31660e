# W325: a follower from "now" gives a payment that was accepted just before it was made

- **State:** open. The fix of [N91](../closed/N91-follower-from-now-skips-its-first-moments.md) caused it.
- **Found by:** testing of the clients' fixes.
- **How it showed:** After `tidewire submit`, `tidewire watch --from now` gave that payment in 12 of 20 runs. With 0.3 s between them it gave none.
- **Cause:** All three clients start early by a margin, so that a request's time on its way skips nothing. That is 20 ms, or about as long as the follower has waited for its first answer.
- **Fix:** None. N91's fix stays, since a skipped payment is worse than an extra one. Left to try: have the node say from when it has listed, and drop what the round trip shows to be certainly too early.
- **Test:** The case `watch_from_now_gives_an_earlier_payment`, which is expected to fail.
- **Failed attempts:** None was built. A client cannot tell when within a round trip the node read its clock, so a doubt of one round trip would remain.
