# W80: a pull that brought nothing passed for proof

- **State:** fixed.
- **Found by:** the testing of answers.
- **How it showed:** A node denied five payments of a peer whose reads failed.
- **Cause:** The peer left the bodies out and said Done, and the node's own payments met the count.
- **Fix:** A pull covers a slice only if the peer's sample is then held too. The sender [now says so](W81-receipt-for-a-body-left-out.md) as well. It is part of [one rule](../../decisions/one-record-for-each-peer.md).
- **Test:** The case `pull_without_bodies_passes_for_proof`, and `protocol: a_pull_that_brings_no_bodies_proves_nothing`.
- **Cost:** One more reading of each slice that a pull covers.
