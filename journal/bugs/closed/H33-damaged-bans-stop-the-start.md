# H33: damage to `bans.txt`, `network` or the key file kept a node from starting

- **State:** closed. A node with no intact copy of its key or its bans is right not to start, and the promise now says so. The expected failure has become `one_that_is_kept_elsewhere_and_damaged_stops_the_start`.
- **State at `c1710f9c`, which the rest describes:** fixed, but for a file that has no second copy.
- **What you may still see:** The node says why it does not start, and [the runbook](../../../docs/runbook.md#a-node-is-down) has the cure. No payment is lost.
- **How it showed:** With one bit flipped, a real node exited with `cannot read the bans`, or `was filled under other settings`. A node is to start again after any damage but to `format`.
  A flipped bit in a key file stopped it too, or silently gave it another key.
- **Cause:** Each file was the only copy of something that the operator has set, and had no checksum. To start anyway would have dropped the bans, or used the pool under other settings.
- **Fix:** Each has a second copy with a checksum, called `….tidewire-copy`, which stands in for a damaged file. A file that is not damaged outranks its copy, so edits by hand and by 0.1.0 hold.
  - `network` begins with a checksum, on a line that 0.1.0 ignores. One that 0.1.0 has written has none, and is believed. A damaged one is written again.
  - `bans.txt` cannot have one, since 0.1.0 refuses such a line. It is damaged if a line cannot be parsed. The node then has the copy's bans and those that are still legible, and logs an error at each start until the next change.
  - A key file is damaged if it is no text, or agrees with the old key in at least half of its digits but not in all. It is never overwritten. Any other text is meant as a new key, so the old one does not stand in if that is malformed.
- **Tests:** `damage_to_its_bans_should_not_keep_a_node_from_starting`, `nor_should_damage_to_the_record_of_its_network`, and the node's `second_copies.rs`.
- **Cost:** A second file with the secret key lies beside the first, and only its owner can read it. A slip in an edit of `bans.txt` no longer stops the start: that line is only logged, and bans that the same edit removed stay.
- **Still open:** A node does not start if the copy is damaged too, or there is none. For `network`, [the pool's label](L46-pool-moved-back.md) stands in. None is made of a key file that is a link, or lies in a folder that the node cannot write, since the operator has chosen where that secret may be.
  Without a copy no fix is possible. The key or the bans are gone, so to start would break the promise that they hold, and a mistyped key, which must stop a start, looks the same.
  A copy in the data folder would go wherever that is cloned. `so_should_one_that_is_kept_elsewhere` is expected to fail.
  Damage that leaves `bans.txt` well formed cannot be told from an edit. It changes a ban, as it always did, but stops no start.
- **Attacked:** That found [H37](H37-second-copies-outlive-their-files.md). Real nodes obeyed a removed key, removed or emptied bans, a fresh start under another `ttl`, and what 0.1.0 had changed. They started on a full disk, also with all three files damaged.
  The copy overrules a removed `network`, an emptied key file, a well-formed key that is much like the old one, and a blank line in `bans.txt`. The first stops a start under other settings, and the others log an error.
