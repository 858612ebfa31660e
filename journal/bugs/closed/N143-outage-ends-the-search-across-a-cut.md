# N143: a partition never healed after an outage within one side

- **State:** fixed.
- **Found by:** testing of the record of clients' requests.
- **How it showed:** A site had replaced its links to the other, whose addresses refused connections. Its own links were then reset once. 45 s after the heal all nodes were ready, and the other site still gave 404. `16d6c9c3` has it.
- **Cause:** A node kept only as many lost peers as it has slots, and dropped the longest lost. Peers that were gone for 300 ms pushed out the other side, and a node with all its links dials nobody new.
- **Fix:** As many again are still dialled.
- **Failed attempt:** That room was first given only to peers lost in the last five minutes. An outage of 325 s then had the same effect. It also made [N146](N146-healed-link-finds-no-room.md).
- **Not built:** To spare the oldest two, which in a network with churn are long dead.
- **What is left:** A side that loses twice as many peers as it has slots, all away at once during the partition, still forgets the other. Nobody has shown that.
- **Test:** The cases `blip_in_a_partition_ends_the_search_for_the_other_side` and `outage_in_a_partition_ends_the_search_for_the_other_side`.
- **Cost:** Up to twice the dials of lost peers: one in 10 s for each, once it has been gone for five minutes.
