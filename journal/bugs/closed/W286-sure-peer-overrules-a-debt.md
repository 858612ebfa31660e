# W286: a dead holder's backlog was denied one link from the node that was shown it

- **State:** fixed.
- **Found by:** Testing of what the known issues left out.
- **How it showed:** From 32 s after the kill, 159 of 200 accepted payments were `absent`, while the node's own outbound peer said `unknown`.
- **Cause:** One sure outbound peer overruled every doubt. A reply did not tell a doubt at first hand from hearsay.
- **Fix:** An Unsure remark now stands for the former alone, and nobody overrules it ([the one rule](../../decisions/every-peers-no.md)).
- **Test:** `nobody_overrules_a_doubt_at_first_hand`; on real nodes, `one_sure_peer_overrules_a_peer_that_is_owed`.
- **Cost:** A debt stops the 404s and digests of all the node's peers in its stamps, for as long as it lasts.
- **Failed attempts:** None.
