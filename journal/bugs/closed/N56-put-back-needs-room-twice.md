# N56: a file that is put back as the runbook says needs its room twice

- **State:** fixed, if its name is free. It came with the fix of [L53](L53-putting-back-overwrites.md).
- **Found by:** the attack on the fix of L53.
- **How it showed:** A segment of 5 MB was put back on a disk with 1 MB free. 164 of its 1,000 payments got 503 for as long as that lasted.
- **Cause:** The runbook always put it in quarantine, and what is there is copied to the end of the log.
- **Fix:** The runbook first gives it its own name, by a link, which takes the place of nothing.
- **Test:** `a_file_that_is_put_back_gets_its_own_name_if_that_is_free`. The case `put_back_on_a_full_disk_never_arrives` needs a file system of its own, so CI does not run it.
- **Cost:** None. If the name is taken, the room is still needed.
