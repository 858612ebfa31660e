# T276: under a limit, a spare node made a chain fail

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** 1,200 links at 100 a second passed one node in 12 s. With a sound spare 0.4 s away, about 400 grew too old, in all three clients.
- **Cause:** At a limit the rest went to the next node, which lacked the newest parents. Each link was paid for as `missing_parents`, as an ancestor, and as itself.
- **Fix:** Unless receipts are awaited, a chain stays with a node that has only limited it, and has taken something in the last 5 s.
- **Wrong guess:** That any payment with a parent should stay ([T289](T289-limited-payer-shuns-a-spare.md)).
- **Test:** The case `spare_node_makes_a_chain_fail_under_a_limit`.
- **Cost:** Such a payer no longer uses a second node's allowance.
