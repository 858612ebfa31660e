# W151: after going back a build, a debt that was being delivered passed for a claim

- **State:** fixed.
- **Found by:** the attack on [where a node runs](../../decisions/where-a-node-runs.md), which caused it.
- **How it showed:** The holder died in the middle of a backlog, and the node was rolled back to `9969ad98`. It was ready after 30 s with 32 of 600 payments.
- **Cause:** The debtor's place was joined to the word `delivered`.
- **Fix:** It is written as words of its own, which that build takes for samples that have expired.
- **Test:** `protocol: places_are_kept_in_words_that_earlier_releases_pass_over`.
- **Cost:** 80 B for each debt in place of 50.
