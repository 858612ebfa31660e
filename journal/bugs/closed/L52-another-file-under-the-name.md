# L52: OKs went into a file whose name a longer one of the same pool had taken

- **State:** fixed.
- **Found by:** Testing of the fixes to the operator's tools.
- **How it showed:** A backup was restored, and the node used a segment's number again. The replaced folder, or its segment of that number, was put into the running node's place. That gave 60 OKs, and all got 404 after a restart. It was so before L47 was fixed, too.
- **Cause:** A file that had lost its name was told only by the size of the one that had it, or by that being another pool's.
- **Fix:** Another file under the name is damage, unless both are sealed and have the same directory. That is asked at each sync, each reading back and each check of the files. The open one is written again, and the other is salvaged. Nor is a new segment made over a file that is there.
- **Test:** The case `longer_file_in_the_place_of_the_active_segment` with `--folder`; the store's `a_file_from_another_history_of_the_pool_does_not_pass_for_the_one_that_is_open`.
- **Cost:** Two more `stat`s for each sync.
