# T321: after a limit, the packages rested 8 to 12 s before they tried a spare

- **State:** fixed. The fix of [T307](T307-spare-spoils-a-relayed-chain.md) brought it to the default of `until`.
- **Found by:** testing of the fixes for clients.
- **How it showed:** A limited chain's node was killed, and up to 93 of 350 links grew too old beside a sound spare.
- **Cause:** Each round at a limit counted towards the growing rest, which applied in full at the first real failure.
- **Fix:** The rest grows only with the tries since the last limit.
- **Test:** The case `limited_chain_rests_long_before_it_tries_the_spare`.
- **Cost:** None.
