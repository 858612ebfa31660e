# T39: a caveat outlived its stamps, and spread by a rolling restart

- **State:** fixed. It came with the fix of [W1](W1-denials-while-behind.md#unproven-stamps).
- **How it showed:** In stories, as `not_ready` in place of 404s and digests at healthy nodes.
  1. A stranger gave a caveat of all stamps to a seed that dials nobody, just after its restart. The seed and all that dial only it then denied nothing, however new, for as long as the stranger stayed.
  2. One of three nodes that dial each other had unproven stamps, which the others rightly ignored. One restart of a healthy node spread those to all three, until they expired.
- **Cause:** A caveat counted for any stamps that it named, also future and expired ones. And while the second node was away, the third heeded the caveat. The second then found no peer without one, and each kept it for want of the other's word.
- **Fix:** An inbound peer's caveat counts only for the stamps that the node was catching up on, and nobody's for expired ones. One that a whole peer has overruled for 10 s stays overruled, until it changes or the node has to catch up.
- **Test:** `protocol: nor_is_one_heeded_for_stamps_from_after_the_catch_up`, `nor_for_stamps_that_have_expired`, `a_rolling_restart_does_not_spread_a_caveat_that_has_long_been_overruled`. The limits of the last are in `but_it_counts_if_it_is_recent_or_changes_or_the_node_has_been_away`.
- **Cost:** A node goes on denying what it has been denying by a whole peer's word after that peer has gone. [The exception](../../../docs/promises.md#what-ready-means) says so.
- **Left,** as part of [T33](T33-unproven-for-a-lifetime.md): a stranger that stays can still stop whole digests at such a seed for one lifetime. Nodes that all dial one with a caveat, and start together, all take it. If that one lies, they keep it for as long as they dial it.
- **Attacked:** In meshes of three to five, several healthy nodes were restarted at once. The caveat did not spread while one healthy node stayed up. If none did, all took it, which is the T33 above.
