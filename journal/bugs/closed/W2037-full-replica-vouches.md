# W2037: a replica whose disk was full vouches for what it never wrote

- **State:** fixed.
- **Found by:** a test of the core's promises.
- **How it showed:** A peer admitted a batch that it could not write, and lost it at a clean stop. After damage at the node it vouched alone, and two nodes gave 404.
- **Cause:** Comparisons confirmed it by what it had only in memory.
- **Fix:** No agreement counts while a peer is full.
- **Test:** The case `replica_with_a_full_disk_vouches_for_what_it_never_wrote`.
