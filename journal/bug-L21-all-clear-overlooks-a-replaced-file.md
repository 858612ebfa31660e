# L21: a running node never noticed a whole copy that had replaced a damaged segment

- **State:** open.
- **How it showed:** A segment was cut short, and mended without 50 payments that no peer had. A whole copy was then renamed over it. The node went on without them,
  and 12 s later a stop logged that the pool "may be removed". The same happened after flipped bits. A restart in between salvages them all.
- **Cause:** The look at the folder asks only whether the file with a segment's name is long enough, and not whether it is the one that is open.
- **Fix:** None yet. Such a file belongs in quarantine, like [one that had been missing](bug-L18-all-clear-overlooks-a-returned-file.md).
- **Test:** The case `all_clear_overlooks_a_replaced_file`, which is expected to fail.
- **Failed attempts:** None has been made.
