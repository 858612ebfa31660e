# W36: a node forgot what it had been shown while full, once an earlier catch-up with that peer ended

- **State:** fixed.
- **How it showed:** A node came back from a cut without room, and lacked one old payment of a peer. That peer then accepted another, and showed it. The node got room and fetched the first, and the peer died. 10 s later the node denied the second.
- **Cause:** When the last open range with a peer closes, all that it has shown is forgotten. But ranges close one by one, and that of the second payment had closed while it was still empty. So [W23](W23-full-node-forgets.md)'s debt was lost.
- **Fix:** What was shown is forgotten only if every range has closed since the node was last full.
- **Test:** `nor_by_the_end_of_what_was_open_before_it_was_shown`.
- **Cost:** None.
- **Attacked:** Only by running its story with ferries too, which passes.
