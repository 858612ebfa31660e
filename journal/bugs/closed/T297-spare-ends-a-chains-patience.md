# T297: beside a spare, `submit` gave up a chain that its node was taking

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** At a limit of 5 a second, 175 of 300 links were accepted, and `submit --whole` ended with status 3. With one node all were.
- **Cause:** The fix of [T276](T276-spare-node-spoils-a-limited-chain.md) keeps a chain at its node. That left the round early, before the patience was renewed for what had got through.
- **Fix:** Every round runs to its end.
- **Test:** The case `spare_makes_submit_lose_patience_with_a_chain`.
- **Cost:** None.
