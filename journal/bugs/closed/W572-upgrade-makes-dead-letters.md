# W572: an upgrade made dead letters of delivered payments

- **State.** Fixed. No release had it.
- **Found by.** Reading the pledge's first start, and then a rolling upgrade of five healthy nodes under load.
- **How it showed.** One node, stopped cleanly, listed 5,330 dead letters and raised the alert. Most were its peers' payments, and the network had no fault.
- **Cause.** Its record had 25 unconfirmed submissions, so its first pledge covered the whole pool. All that expired while it was down, or before its first comparison, was then a dead letter.
- **Fix.** That pledge begins at the earliest stamp of those submissions. It covers the whole pool only if their list is full, or the node has never had a peer.
- **Test.** The case `upgrade_makes_dead_letters_of_delivered_payments`, which needs a build of 0.2.1.
