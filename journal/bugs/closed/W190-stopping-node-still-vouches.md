# W190: a node that was stopping went on vouching

- **State:** fixed.
- **Found by:** the testing of the core.
- **How it showed:** A node's only outbound peer took 4 s to stop. That peer answered 503 for a payment that it had been sent meanwhile, but the node denied it until the link closed. So did a new one that started meanwhile.
- **Cause:** A node that is stopping admits nothing from its peers. Its own API knew that, and what it told its peers did not.
- **Fix:** Its [caveat](../../../docs/protocol.md#catching-up) takes in all stamps from the first that it has left out.
- **Test:** `protocol: nobody_denies_on_its_word_what_it_has_left_out`, and the case `stopping_peer_still_vouches`.
- **Cost:** A node with no other whole outbound peer refuses 404s for the newest stamps, and whole digests, during that stop and for up to 10 s more.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
