# H28: while reads hung, requests got no answer

- **State:** fixed.
- **How it showed:** With a disk that neither read nor failed, a look-up, a digest, a page and a repeat each waited for as long as it did. So did `/readyz`, the status and the metrics, once the relay's thread had asked the disk.
- **Cause:** Only syncs, and the wait in the driver's queue, had a time limit.
- **Fix:** Whatever waits for another thread gives up after 15 s, and says `busy` (`api/stall.rs`). The members of a batch that the driver has taken each get that, since some may be held.
- **Test:** `a_node_whose_reads_hang_answers_all_the_same`, and `a_node_whose_relay_stands_still_says_so_when_asked_how_it_is`.
- **Cost:** A timer for each read. A digest that waits 15 s for one turn among very many gets `busy`. A look-up with `wait=` can take the 15 s twice.
  A search that rightly takes longer, as the first `from=MS` in a large folder of 0.1.0, goes on behind the `busy`, and serves a later try. Streams that have begun wait, as they do for reads that fail.
- **Attacked:** Real nodes cut off none of these: waits, pages and a quiet stream of 33 to 40 s, an upload of 4 MB and a listing that took 40 s each, and a child that waited for its parent and then for receipts.
  By reading, a batch is refused as a whole only if the driver never saw it. SIGTERM still hung: [H29](H29-stop-while-the-disk-hangs.md).
