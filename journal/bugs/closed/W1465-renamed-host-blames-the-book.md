# W1465: a new host name was called a copied book

- **State:** fixed.
- **Found by:** a trial of a network with an owner, as a new user.
- **How it showed:** The error asked for a new book and grant, where putting the name back would do.
- **Cause:** Machine, path and inode share one hash, and had one message.
- **Fix:** The message names the host's name and `--machine-id-file` first.
- **Test:** The case `renamed_host_is_told_to_give_up_its_book`.
