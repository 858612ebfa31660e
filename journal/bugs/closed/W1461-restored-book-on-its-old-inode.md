# W1461: a restored book started if it got its old inode

- **State:** fixed.
- **Found by:** a test of networks with an owner.
- **How it showed:** The book was removed, and a backup copied to its path. On ext4 the sponsor started.
- **Cause:** A book knew its file by machine, path and inode alone.
- **Fix:** Each copy is followed by the file's time of birth, where the system has one, with a checksum of its own. A book of 0.3.0 gains that at its first start, and 0.3.0 ignores it. So a backup from before that start is still not recognised.
- **Test:** The case `restored_book_starts_on_its_old_inode`. It needs a file system that uses inodes again. `grants: a_backup_with_the_place_of_its_original_does_not_open_and_a_book_without_a_birth_does` needs none.
