# T322: a chain could stay at a node with a somewhat lower limit

- **State:** fixed.
- **Found by:** CI, in which the case of [T321](T321-long-rest-after-a-limit.md) failed for one payer of six.
- **How it showed:** With limits of 55 and 30 a second, and `max-clock-error` cut to 15 s, links grew too old with no fault. It was what was left of [T299](T299-chain-sticks-to-a-slower-spare.md).
- **Cause:** A client guessed a node's limit from its waits, each of which is anything up to the time for one payment. So a chain moved only for half the wait. A smaller margin had had chains go to and fro ([T276](T276-spare-node-spoils-a-limited-chain.md)).
- **Fix:** A `limit` gives its `value`. Between two nodes that have told theirs, all three clients move for a tenth more. With a node of 0.3.0 they guess as before.
- **Test:** The case `chain_stays_at_a_somewhat_slower_node`.
- **Cost:** About 13 bytes in each refusal at a limit.
