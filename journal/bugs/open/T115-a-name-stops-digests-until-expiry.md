# T115: an ID that never comes stops digests until it expires

- **State:** open. It came with [names](../../decisions/digests-and-names.md), and `c1710f9c` does not have it.
- **How it shows:** A peer names an ID and never delivers it: it has lied, or has lost its only copy. The node then refuses digests and whole listings that cover that stamp, for up to a lifetime. If the peer was outbound, so do the node's own peers. Other 404s, `/readyz` and `partial=true` still answer.
- **Found by:** the author of names, for a stranger. Worlds 1200124 and 1400030 of the search on real nodes ended with such refusals, after a capped holder had been wiped or given an old folder. Their names were not looked at, so that they are this bug is inferred.
- **Cause:** A holder that has lost a payment, one that will be back with it ([W184](../closed/W184-what-a-dialler-has-shown.md)), and a liar all give the node the same inputs. It prefers a refusal to a digest that leaves a payment out.
- **Way out:** Stop the node, and remove `missing.txt`.
- **Not tried:** Counting a stranger's name only once it has delivered something. That would reopen a part of W184.
- **Test:** `digests::nor_should_it_stop_that_nodes_own_until_it_expires` is expected to fail.
