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
- **Attacked:** A full node stood between two holders, which each took payments of their own. Two holes were closed:
  - The debt was only counts, which the other holder's payments met, so the node denied what it had been shown for 100 s. The samples of the peer's latest 32 slices are now owed too, beside whatever is open in an absence
    (`what_was_shown_to_a_full_node_is_not_made_up_for_by_as_many_others`, `nor_if_the_node_has_been_full_since_an_absence`).
  - With four peers, it denied from when three were covered until the dead link closed (`it_is_owed_while_her_dead_link_lasts_though_most_peers_have_been_covered`). One outbound peer can now put denials off for 30 s after there is room.

  Both are now closed by the peer's [record](../../decisions/one-record-for-each-peer.md), which binds even if the peer is a minority, and by its fingerprints.

  A third, in when that is forgotten, is [W36](W36-covered-before-it-was-shown.md).
  By reading: a list that a full disk has cut to 64 KiB is saved whole only when it next changes.
- **A disk that cannot overwrite** still gave the wrong 404 after a restart. It now [leaves a sign by removing a file](../../decisions/small-files.md) (the case `disk_that_cannot_overwrite_forgets_at_a_restart`).
