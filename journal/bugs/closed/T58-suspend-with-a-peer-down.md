# T58: after a suspend, a node with a right clock was stopped for a lifetime if one of its two peers was down

- **State:** fixed.
- **Found by:** an attack on the fix of [L37](L37-paused-machine.md) to [L42](L42-downtime-passes-for-a-correction.md).
- **How it showed:** It was unready and `busy`, and served what had expired, although its only peer agreed with it.
- **Cause:** The steady clock stands still in a suspend. So what both peers had said before now read as an earlier time, and one could not outvote two.
- **Fix:** If peers never said such a time against the clock, and most of those that are left gainsay it, it holds back only deleting. What is read within a second of a step may have waited, and does not count as said against the clock.
- **Test:** The case `sleep_with_a_peer_down_stops_a_right_node`, and `protocol: a_node_that_has_slept_works_with_whichever_peers_it_finds_again`.
- **Cost:** A node that is first cut off with some peers, and then jumps ahead with most of those, reads the same. It hides and denies by that clock until it is put right, but deletes nothing.
