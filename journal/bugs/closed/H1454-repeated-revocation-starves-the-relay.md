# H1454: repeats of a public revocation starved the relay

- **State:** fixed.
- **Found by:** a test of networks with an owner.
- **How it showed:** 13 batches a second of copies of one revocation filled the relay's thread, and the node's peer refused 39 to 70% of sound payments.
- **Cause:** The relay's thread checked the owner's signature of every copy. The validator skips repeats, so nobody was charged for that.
- **Fix:** It reads which void a revocation names, and checks the signature only if that is news, once in a turn.
- **Test:** The case `repeated_revocation_starves_the_relay`. `node: only_the_voids_that_lapsed_last_are_kept_and_older_ones_are_no_news` covers those that have expired.
