# W23: a node without room forgot what it had been shown

- **State:** fixed.
- **How it showed:** A node's disk was full while a peer accepted a payment and showed it for 20 s. The peer died, the node got room, and it answered 404.
  A restart after a full disk also lost that its clock was refuted, so it hid its own OKs, and that it had had a peer, so it denied at once.
- **Cause:** Two. A want of room is no absence, and outside one only a peer that was delivering left a debt, which none can do to a full node.
  And `debts.txt`, `wrong-clock` and `has-had-peers` could only be saved by making a new file.
- **Fix:** What a peer shows while the node has no room is owed as if it were being delivered, also once an absence has begun.
  Each of those files has a `.spare` beside it, which takes its place when no file can be made, and is then overwritten.
- **Test:** `protocol: turned_away.rs`, `a_reserved_file_is_saved_again_and_again_while_no_file_can_be_made`; the case `full_disk_forgets_at_a_restart`, on a real full disk.
- **Cost:** 64 KiB in the folder for each list. A full disk keeps only the debts that fit in that, and none if it needs room to overwrite, as btrfs and ZFS do.
  An outbound peer that lies to a full node and leaves turns its 404s into 503s until what it claimed has expired, as one that lies during an absence can.
