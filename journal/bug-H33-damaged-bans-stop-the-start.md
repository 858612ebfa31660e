# H33: damage to `bans.txt` or `network` keeps a node from starting

- **State:** open. It is as in 0.1.0.
- **How it showed:** With one bit flipped in either file, a real node exited with `cannot read the bans`, or `was filled under other settings`. A node is to start again after any damage but to `format`.
  By reading, a damaged key file does the same. Nothing is lost, and [the runbook](../docs/runbook.md#a-node-is-down) has a one-step cure for each.
- **Cause:** Each file is the only copy of something that the operator has set, and has no checksum. So a flipped bit in `network` looks just like a start under other settings.
- **Why it is left:** Starting anyway breaks another promise. A ban is to outlast a restart, and `a_node_does_not_start_without_its_bans_or_its_key` demands the refusal.
  A pool is never to be used under other settings by mistake: a shorter `ttl` would delete payments, and another name would pour them into that network. A node that stays down is the lesser harm.
- **Not tried:** Two copies of each file, with checksums, would keep all three promises unless both were damaged. That changes the folder's format, and operators edit `bans.txt` by hand.
- **Test:** `damage_to_its_bans_should_not_keep_a_node_from_starting` and `nor_should_damage_to_the_record_of_its_network` are expected to fail.
