# H5: one stranger kept a ready node at 503

- **State:** fixed.
- **How it showed:** It claimed a backlog, and delivered orphans.
- **Cause:** Orphans counted as proof of a backlog, and any peer could end readiness.
- **Fix:** Only what is admitted bears a claim out. An inbound peer can then suspend denials, but ends readiness only if no outbound peer is whole.
- **Test:** `a_stranger_that_claims_much_and_sends_orphans_changes_no_answer`, and two stories beside it of strangers with valid transactions; the case `stranger_makes_node_unready`.
- **Cost:** A stranger that feeds valid history to every node of a young network at once cannot be told from the holder that they all missed.
