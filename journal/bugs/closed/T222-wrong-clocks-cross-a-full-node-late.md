# T222: payments from wallets with wrong clocks cross a full node late

- **State:** fixed.
- **Found by:** Testing of delivery.
- **How it showed:** At 3,000 tx/s with stamps up to 100 s out, p99 across one full node is 25 to 35 s. With right clocks it is 2.9 s.
- **Cause:** Circuits carry no flood, so a pass has to claim 3,000 slices that all keep gaining. A circuit counted as a stranger, of which 256 claims are kept beyond what it has earned. The newest were dropped, and found again only by a later pass.
- **Fix:** Circuits share 16,384 claims, up to the 4,096 of an outbound peer, until they fail to deliver. p99 fell from 28.8 s to 6.4 s, and all 180,000 were accepted.
- **Cost:** Lying circuits can have a node keep as many claims as four outbound peers can.
- **Failed attempts:** An eager draft of the pacer ([the decision](../../decisions/pacing-by-pulls.md)) brought p99 to 9.9 s by refusing three quarters of the load on an idle line.
- **Also tried:** A floor of 2,048 for the window of a circuit (`0d2d4472`) gave 5.8 s, which was not worth what a liar could then owe.
- **Wrong guess:** That it needed a new kind of pull, in the order of admission.
- **Test:** `full_holders::and_all_are_accepted_though_its_only_peer_is_full`, and the case `wrong_clocks_cross_a_full_node_late`.
