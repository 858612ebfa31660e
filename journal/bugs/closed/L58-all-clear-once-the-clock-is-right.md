# L58: the false all-clear of L56 is still given once the node's own clock is put right

- **State:** fixed.
- **Found by:** the attack on the fix of [L56](L56-all-clear-for-what-is-hidden-and-kept.md).
- **How it showed:** The node's clock was put right while its one peer's stayed three hours ahead. Its stop said that the pool may be removed, and 20 payments were then at no node.
- **Cause:** The word of peers that had left was held against the wall clock, and not against the time that hiding went by.
- **Fix:** It is held against the later of the two.
- **Test:** `protocol: nor_once_its_own_clock_has_been_put_right`, and the case `all_clear_once_the_clock_is_put_right`.
- **Cost:** None.
