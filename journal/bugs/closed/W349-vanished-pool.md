# W349: a node whose pool has vanished denies what only that held

- **State:** fixed in all its forms by [the pledge](../../decisions/pledge.md), and the three cases under "Left" pass. The rest of this page is as of 0.2.1, whose list of vanished submissions has gone.
- **Found by:** testing of the operator's tools.
- **How it showed:** A node accepted a payment while its peer was down. At its next start `pool` was empty, as when its volume is not mounted. It logged nothing, and gave 404.
- **Cause:** An empty pool took the place of any other without a word.
- **Fix:** The node logs an error, and leaves the file `pool-has-vanished`. A network of one treats that as a pool that is [set aside](W348-lone-node-denies-while-starting-afresh.md).

## With peers

`state` has the slice and four bytes of each submission that no peer had confirmed. If the pool is empty at a start, or is [not that of a clean stop](W372-rolled-back-pool.md), those that it lacks are kept as *vanished* (`holdings/vanished.rs`).

| Change | Gains by itself |
|---|---|
| The node says "no" to none of them | Neither it nor its peers give a 404 for those IDs, until they are admitted again or expire |
| While it lacks one, the file counts as at a network of one | It gives no digest without them, nor a 404 for what it had accepted and not yet recorded |
| A node without a peer records them at its next tick, and so does any node for the first | They were recorded after 1 to 1.5 s, so the case's payment was mostly missed |
| A clean stop records all | The same for a node that is stopped at once |

- **Test:** `neither_the_node_nor_its_peer_denies_a_submission_that_has_gone_with_the_pool_and_all_else_is_denied`, and the cases `vanished_pool_goes_unnoticed`, `vanished_pool_is_denied_beside_a_peer` and `vanished_pool_is_denied_after_a_clean_stop`.
  Testing also found it at a node that [starts afresh](W348-lone-node-denies-while-starting-afresh.md) beside a peer, until the import had got there. The same fix covers that (`afresh_beside_a_peer_denies_before_the_import`).
- **Not built:** The whole doubt at every node with peers, which would stop its 404s for a lifetime after every lost disk. To refuse to start, since a node is promised to come back from an empty disk.
  To keep the list as names, which takes whole IDs and three times the room. To do so after every start, since a kill can take a submission that was never accepted, whose 404 is right.
- **Cost:** A network of one whose pool is wiped on purpose refuses those stamps until that file is removed. So does any node that has lost unconfirmed submissions with its pool. Its peers still give digests.

## Left

A kill can come before the first such submission is recorded: within 0.2 s if the node has no peer, or 1.2 s if its peers only seem to be there. If the pool then vanishes too, nothing shows that it held more.
To close that, each OK would have to wait for a receipt or for a second sync, of `state`. That would slow every submission, and stop them all while `state` cannot be written.
The case `pool_vanishes_just_after_a_submission` is expected to fail.

Testing of this fix found three more forms, which `58c51d32` has too:

| Form | State | Case |
|---|---|---|
| The pool that takes its place is not empty, as when the volume is mounted again | Fixed after a clean stop. After a kill the list is still not used | `remounted_pool_denies_what_came_meanwhile` |
| Over 16,384 were unconfirmed | The node now keeps its own doubt while the list is full, unless it restarts once some have come. Its peers deny the rest. To tell them would stop their 404s for all those stamps | `peer_denies_the_rest_of_a_large_vanished_pool`, expected to fail |
| The payment was imported while no peer was there | Open, and not tried. Imports take no first hop, so nothing records that no peer has them | `vanished_pool_denies_what_was_imported`, expected to fail |
