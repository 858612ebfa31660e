# L85: after a freeze, dead links outvoted the peer that told the time

- **State:** fixed.
- **Found by:** testing of what the documents admitted and did not list.
- **How it showed:** A machine was frozen with its clocks for over a lifetime. One of its three links was made again, and two had died silently. It accepted for 9 to 10 s more, and each of those payments got 404 at every node.
- **Cause:** A reading voted until its link was down. Both clocks had stood still, so the old readings still agreed with the node, two against one.
- **Fix:** Once a peer tells a later time, the node accepts nothing until two others have confirmed its clock since (`clock/waking.rs`). Submissions wait up to 0.7 s for that. Any peer can object, but only those that have a vote can confirm.
- **Test:** `protocol: votes_from_before_a_later_time_was_told_do_not_overrule_it` and the two after it, and the case `dead_links_outvote_the_peer_that_tells_the_time`.
- **Cost:** A new link to a peer whose clock is ahead holds up submissions for two probes, or 0.1 to 0.4 s by their pace. If the node is cut off just then, it is `busy` for 12 s.
- **What the first fix missed:** It heeded a dialler only at a node without outbound links, and a frozen listener still has its dead ones (the case `frozen_listener_ignores_diallers_that_tell_the_time`).
- **Not built:** To void every older vote. A node with 32 peers would have needed 17 new ones, which takes up to 3 s, and one peer could have kept it `busy` by changing its word. For the same reason a voter that has been overruled cannot object again for ten minutes.
