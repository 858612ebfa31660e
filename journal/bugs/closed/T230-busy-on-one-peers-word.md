# T230: a node that was cut off stayed `busy` on the word of one peer in five

- **State:** fixed. It was in no release.
- **Found by:** the attack on the fix of [L85](L85-dead-links-outvote.md), which caused it.
- **How it showed:** Four peers fell silent, and the fifth came back with its clock ahead, and died. The node was still `busy` 50 s later.
- **Cause:** An objection that nobody had answered lasted for a lifetime.
- **Fix:** It lasts 12 s. Dead links have closed by then, so a peer that still tells a later time has half of the votes.
- **Test:** `protocol: such_a_word_ends_when_the_clock_is_put_right_or_the_dead_links_have_closed`, and the case `cut_off_node_stays_busy_on_one_peers_word`.
- **Cost:** A frozen machine accepts again if the one peer that told it the time is gone within those 12 s.
