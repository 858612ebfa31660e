# L34: a promise stood until its giver had mended the damage that it had found

- **State:** fixed. It was a hole in the fix for [L33](L33-promise-stood-after-damage.md).
- **How it showed:** On real nodes. A peer promised to keep a stopping node's pool, and then found 20 of its 100 payments damaged. If its disk was slow or full, or its reads failed, the node still gave its all-clear a second later.
  A peer with over 64 MiB also gave a new promise while it knew that an older segment could not be read.
- **Cause:** The promise was retracted on the news of what was lost, which comes only once the segment has been rewritten. And a read that had failed did not hold a promise back.
- **Fix:** One question, `Pool::is_sound`, decides both. No promise is given while the answer is no, and those that were given are retracted at the next tick. The node then compares and asks again, so trouble that passes without a loss need not cost the all-clear.
- **Test:** `a_promise_is_retracted_though_the_disk_is_too_full_for_the_damage_to_be_mended` and `so_it_is_if_a_read_fails` fail without it, as does the case `all_clear_from_a_peer_that_is_slow_to_mend`. The large pool was tried by hand, before and after.
- **Cost:** A stop warns if a peer that it waits for cannot read a part of its pool. Nothing changes on the wire.
- **What is left:** What is found within a tick and a link's delay of the all-clear, or later, is [L24](L24-promise-of-unread-damage.md).
- **Attacked:** On real nodes, a peer promised again after a read that failed once, 7 s without reads, a flipped bit and a file cut short. During a stop, one outage or six in a row still ended in a true all-clear, and one that lasted in a warning.
