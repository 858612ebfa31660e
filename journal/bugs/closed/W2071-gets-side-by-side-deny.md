# W2071: `get`s side by side denied what their first node held

- **State:** fixed. No release has had it. It is the rest of [W1785](W1785-get-is-in-its-own-way.md).
- **Found by:** a test of the clients and the API.
- **How it showed:** Four runs under `open-reads = 4`, with a second node beyond a partition: 13 or 14 runs of 16 said "is not held".
- **Cause:** One run's group used up the reads, another's single request got 429, and the next node's 404 stood. W1785 had let it stand after a 429 "for other reasons", but a run cannot know the reason.
- **Fix:** A 404 does not stand in a round in which another node has said 429. That node is asked again every half second. If the limit outlasts the patience, there is no answer.
- **Looked at too:** `lookup` takes the word of the first node that can tell, whatever the others hold, and says so. The packages have no such call.
- **Test:** `a_404_does_not_stand_while_another_node_is_only_at_a_limit`, and the case `gets_side_by_side_deny_what_their_first_node_holds`.
- **Cost:** To learn that a payment is absent takes a read at each node that is up, even at a limit. Where other streams keep all of a node's `open-reads`, `get` ends with 3 where it ended with 1.
