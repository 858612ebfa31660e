# W87: after a slow handshake, a node that was cut off denied for 5 s

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** It stayed ready for 4.8 s, where 2.7 s are promised.
- **Cause:** The lease grows with the round trip, and the handshake's passed for that.
- **Fix:** The path counts as no longer than the very answer took. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `slow_handshake_lengthens_the_lease`, and `protocol: a_slow_handshake_does_not_lengthen_the_lease`.
- **Cost:** None.
