# T219: one damaged bit on a full disk held back the payments stamped beside it

- **State:** fixed.
- **Found by:** checking a record of clients' requests against the promises.
- **How it showed:** 45 s after a heal, about 300 of 5,000 had reached the peer.
- **Cause:** Without room for the rewrite the record stayed in the index, and was chosen for answers to pulls, which then fell short.
- **Fix:** A record that a read has found damaged is no longer offered. It still counts, so peers still see that they lack one.
- **Test:** The case `damage_on_a_full_disk_strands_accepted_payments`, which now takes 8 s in all; `meanwhile_peers_are_not_offered_what_is_known_to_be_damaged`.
- **Cost:** Up to 4,096 such records are remembered.
