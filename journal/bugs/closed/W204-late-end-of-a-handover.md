# W204: the end of a handover that was held up settled what the peer's next run had shown

- **State:** fixed. It had been listed as a lead, "a late `Keep`", which is that message's old name.
- **How it showed:** In the simulator. A peer with a key file stops, and its last word is held up on the old link. It starts again, accepts a payment, shows that on a new link, and dies.
  The old word then arrives, and the node denies the payment. Without that word it did not.
- **Cause:** That word says that the node holds all that the peer does, and it covered each link with the peer's key.
- **Fix:** It covers only the links of the same run. A peer draws the salt of its short IDs at each start, and gives it in each Hello, so nothing is new on the wire.
- **Test:** `protocol: the_end_of_a_handover_settles_nothing_that_the_peers_next_run_has_shown`. It was not staged on real nodes.
- **Wrong guess:** The first story passed without the fix. It gave the links 4 s, by which time the peer had dialled again and replaced the old link. At 1 s and 2.5 s it failed.
- **Cost:** None.
