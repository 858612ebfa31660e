# T322: a chain can stay at a node with a somewhat lower limit

- **Kind:** Late payments
- **Summary:** A chain can stay at a node that holds its customer to a lower limit than another would, by up to two and a half times, and so grow too old. *No fault needed.*
- **State:** open. It is what is left of [T299](../closed/T299-chain-sticks-to-a-slower-spare.md).
- **Found by:** CI, in which the case of [T321](../closed/T321-long-rest-after-a-limit.md) failed for one payer of six.
- **How it showed:** With limits of 50 and 20 a second, and `max-clock-error` cut to 15 s, 82 of 350 links grew too old. That run was not traced. With 55 and 30 it shows without a fault.
- **Cause:** A chain tries the other node at its first limit, and comes back only for half the wait. A single wait is anything up to the time for one payment, so the estimate is rough.
- **Fix:** None. A smaller margin would have chains go to and fro between equal nodes, which was [T276](../closed/T276-spare-node-spoils-a-limited-chain.md).
- **What is left:** The answer's `limit` could give its rate, which would end the guessing.
- **Test:** The case `chain_stays_at_a_somewhat_slower_node` is expected to fail. T321's can fail by this bug too, and so CI no longer runs it.
