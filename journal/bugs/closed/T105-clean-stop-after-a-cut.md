# T105: a clean stop just after a short cut left all nodes without digests

- **State:** fixed. The request below is now [a notice, Done](../../decisions/a-stop-claims-nothing.md), which needs no answer. A node of `c1710f9c` sends none to an upgraded peer.
- **Found by:** Testing of the core.
- **How it showed:** Three listeners dialled each other, with right clocks. One was cut off for 5 s, and another was retired within a second of the heal, with its all-clear. The other two held the same, and refused whole digests until expiry, in half of the runs.
- **Cause:** The one that left had described a slice in which it lacked some of the others' backlog. They could not guess which of their payments it had held. Its handover had shown that they held them all, and they did not use that.
- **Fix:** A node is asked to keep a pool only once the asker has seen it hold all of that. So the request covers the asker, on each link with its key, unless damage has been found in the last 5 s.
- **Test:** The case `clean_stop_after_a_blip_ends_all_digests`, and the story `a_node_that_has_handed_over_leaves_nothing_unproven`. Without the fix, 15 of that story's 17 networks refuse.
- **Its diallers** were left out at first, and the case failed one run of four. A node that is still catching up now hands over to them too, within the stop's first 2 s. The test is `nor_does_it_at_a_peer_that_it_has_not_dialled`.
- **Failed attempt:** Doing that at every stop [left more debts than it settled](../../decisions/which-doubts-bind.md#debts-that-a-stop-leaves).
- **Left to [T33](T33-unproven-for-a-lifetime.md):** A peer whose link is down just then, or that does not get all in time.
- **Cost:** Such a stop can take 2 s.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
