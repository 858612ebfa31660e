# T244: `lookup` gave up after 1,000 IDs under a low limit

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** At 20 reads a second it exited with 3, 20 s before the time that the node had named.
- **Cause.** Its first part ran up a debt of 50 s, which counted against its patience. Only the packages had been mended.
- **Fix.** A 429 does not count against the patience until the part's first `Retry-After` has passed.
- **Test.** The case `lookup_never_gets_past_its_first_thousand_under_a_limit`.
- **Cost.** A lookup at a limit can outlast its patience by that time.
