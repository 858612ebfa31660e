# L83: a node went on in a folder that was swapped under it

- **State:** fixed.
- **Found by:** reading. It was a lead in [testing](../../testing.md#leads).
- **How it showed:** A running node's folder was moved away, and an older copy put in its place. The node moved into the copy, and wrote to its pool. Only the pool was synced there, and not the small files on which OKs also rest.
- **Cause:** The store took a copy or an empty folder for its own, and filled it from the files that it had open.
- **Fix:** The node stops with an error within a tick of the writer, which is 250 ms. Each operation on a name first checks that the path still leads to the locked folder, so nothing in the new pool is touched. The old one has every OK.
- **Rejected:** Opening files relative to the locked folder, with `openat`. That leaves no moment between the check and the use. But `rustix` makes those calls without the C library, where the tests of real nodes put their faults.
- **Test:** The case `swapped_folder_stops_the_node`, which fails on `c1710f9c`, and `a_store_whose_folder_is_swapped_stops_and_does_not_touch_the_new_one`.
- **Cost:** One `stat` for each operation on a name. A folder that is deleted under a running node is no longer written again from the open files.
