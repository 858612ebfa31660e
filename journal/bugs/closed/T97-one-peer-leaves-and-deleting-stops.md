# T97: a node whose clock was ahead deleted nothing for a lifetime after one of its peers had left

- **State:** fixed. [L69's fix](L69-stalled-with-a-fast-clock.md) had caused it.
- **Found by:** the attack on that fix.
- **How it showed:** A node was 20 s ahead, and one of its five peers stopped. Its pool filled, and payments reached it over 10 s late.
- **Cause:** Deleting went by when the earliest word was last said. That of five votes was neither renewed nor outvoted by four.
- **Fix:** It goes by the latest time that most of any votes have really said, and by the earliest word as before.
- **Test:** The case `one_peer_leaves_and_deleting_stops`, and `protocol: deleting_goes_on_while_any_peers_keep_telling_the_time`.
- **Cost:** None.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.
