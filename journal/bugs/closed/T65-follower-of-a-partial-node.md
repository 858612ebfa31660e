# T65: a follower whose nodes were `partial` was late if one of them froze

- **State:** fixed. The first fix of W88 had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** It took 25 s to leave its own node when that froze. If its spare froze, every search for a better node held up deliveries.
- **Cause:** It no longer asked whether such a node was there, and did not read its stream while it searched.
- **Fix:** It asks whenever the stream is silent, and searches beside it. `ledger.py` gives another node 1.5 s.
- **Test:** `a_follower_leaves_a_partial_node_that_freezes_without_waiting_for_its_heartbeats`, and the case `follower_of_a_partial_node_is_late`.
- **Cost:** None.
