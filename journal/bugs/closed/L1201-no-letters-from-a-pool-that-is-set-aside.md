# L1201: starting afresh made no letters of what had expired in the old pool

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** The node logged `their bytes could not be kept` while they lay in the pool beside it, which the runbook then removed.
- **Cause:** Letters were read only from the present pool, and what that lacked left the pledge at its expiry.
- **Fix:** A thread searches the pools that are set aside, and the files in quarantine. Beyond the list, the pledge keeps the former pool's range of positions for that. What has vanished stays listed until the operator gives that pool up. The command's side is [L1250](L1250-retiring-destroys-what-expired-undelivered.md).
- **Test:** The case `starting_afresh_destroys_what_expired_undelivered`, and `what_expires_in_a_pool_that_is_set_aside_is_filed_from_there_whether_it_is_listed_or_not`.
- **Cost:** One reading of the old pool for each 16 MiB of letters.
