# W150: a peer whose clock had once been far ahead never had the benefit of the doubt

- **State:** fixed.
- **Found by:** the attack on the fix of [W48](W48-backlog-that-comes-by-other-peers.md).
- **How it showed:** Its clock was 200 s ahead for 4 s. Later it alone held 40 payments and showed them, and the node denied those.
- **Cause:** It was passed over for as long as it was on the list of outvoted peers, which it never left.
- **Fix:** Only the time that it last told counts.
- **Test:** The case `holder_once_ahead_is_never_heeded`, and `protocol: and_if_the_holders_clock_was_once_far_ahead`.
- **Cost:** None.
