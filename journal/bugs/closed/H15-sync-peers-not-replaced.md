# H15: a node with four healthy inbound peers was not ready after ten minutes

- **State:** fixed.
- **How it showed:** Its first eight peers had left just after a pause.
- **Cause:** Sync peers that left were not replaced.
- **Fix:** They are no list of their own any more, but the first eight of the present inbound peers.
- **Test:** `other_peers_take_the_place_of_sync_peers_that_leave`.
- **Cost:** None.
