# W350: a payment that a peer had sent before its parent was denied once that peer died

- **State:** fixed. `16d6c9c3` has it.
- **Found by:** Testing of the record of clients' requests.
- **How it showed:** An outbound peer flooded an accepted child whose parent had yet to come, and was killed. The node gave 404 for both, and a digest without them.
- **Cause:** An orphan was no evidence. It went with its link, its age or the run, and digests ignored it.
- **Fix:** When a link is lost or a stop begins, the orphans that a peer has flooded become names, and so do their parents (`name_orphans` in `readiness/namers.rs`). Pulled ones were shown by a comparison, and are part of the debt already. A stranger's are left out, since orphans are free to forge.
- **Test:** `neither_an_orphan_nor_its_parent_is_denied_once_their_holder_has_gone`.
- **Cost:** If nobody else has that parent, digests of its stamp are refused until it expires. Orphans beyond the peer's quota of names become a debt that only that peer can settle ([T33](T33-unproven-for-a-lifetime.md)).
- **Failed attempt:** Doing the same when the node drops a link by choice. In the heal with an eighth of a core, that took 30.75 s, where 30 are allowed. Holding back the callbacks for those names changed nothing, and the cause was not found.
- **Left,** by reading: the orphans of a peer that the node has dropped, and that dies before it has sent them elsewhere. And nothing is saved of a linked peer's orphans until a comparison has shown them to be overdue. That matters if the node crashes within those few seconds, and the peer dies too.
