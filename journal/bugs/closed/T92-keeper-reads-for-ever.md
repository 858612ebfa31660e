# T92: after one stop of a neighbour, a node with a large pool went on proofreading it

- **State:** fixed. The fix of [L24](L24-promise-of-unread-damage.md) had made it matter.
- **Found by:** testing of the operator's tools.
- **How it showed:** An idle node read 81 MiB past the cache in every minute, though nobody asked.
- **Cause:** It tried until a reading succeeded, even when all who had asked had gone.
- **Fix:** It stops then. A reading that is still under way counts towards its rest, and answers nobody who asks later.
- **Test:** The case `keeper_reads_for_ever`; `one_that_cannot_make_sure_of_its_pool_stops_trying_once_the_asker_has_gone` and `one_that_began_for_peers_that_have_gone_answers_no_others`.
- **Cost:** None.
- **Attacked:** only by running its case again.
