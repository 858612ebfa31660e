# N143: a partition never healed after an outage within one side

- **State:** fixed.
- **Found by:** testing of the record of clients' requests.
- **How it showed:** A site had replaced its links to the other, whose addresses refused connections. Its own links were then reset once. 45 s after the heal all nodes were ready, and the other site still gave 404. `16d6c9c3` has it.
- **Cause:** A node kept only as many lost peers as it has slots, and dropped the longest lost. Peers that were gone for 300 ms pushed out the other side, and a node with all its links dials nobody new.
- **Fix:** Peers that were lost in the last five minutes have as much room again.
- **Not built:** To spare the oldest two, which in a network with churn are long dead.
- **What is left:** A side that loses as many peers for good as it has slots, during the partition, still forgets the other.
- **Test:** The case `blip_in_a_partition_ends_the_search_for_the_other_side`.
- **Cost:** Up to twice the dials of lost peers, for five minutes.
