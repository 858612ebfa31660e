# H75: a node does not start on a disk that has turned read-only

- **State:** closed. The refusal to start is right, and [`tidewire import`](../../decisions/import.md) hands on what the disk holds.
- **Found by:** testing of the operator's tools.
- **How it showed:** It exits with `Read-only file system`, so what only it holds reaches nobody until the folder is copied elsewhere.
- **Cause:** Every file was opened for writing, and a start must record what it finds before it serves.
- **Tried:** Files are now opened for reading where they cannot be written, which cures `verify`. Treating the disk as a full one got as far as the roll. To go on, a node would serve an end of its log that it cannot sync, through files that it could not write to after a remount. That was undone.
- **Test:** The case `no_start_on_a_read_only_disk` imports such a folder into a peer. It first demanded that the node start there.
