# T307: a distant spare still made a limited chain fail, if receipts were awaited

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** With the packages' default of `until="relayed"`, 140 to 260 of 1,200 links failed beside a sound spare 0.4 s away.
- **Cause:** The fix of [T276](T276-spare-node-spoils-a-limited-chain.md) left such chains out.
- **Wrong guess:** That a receipt shows the spare to have the parents. It is a nearer peer's.
- **Fix:** That exception is gone in all three clients. A node that gets no receipts is still left, since it is not taking payments.
- **Test:** The case `spare_node_makes_a_relayed_chain_fail_under_a_limit`.
- **Cost:** Such a payer no longer uses a second node's allowance.
