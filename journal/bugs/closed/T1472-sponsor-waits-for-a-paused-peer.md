# T1472: a restarted sponsor waited for a paused peer of its node

- **State:** fixed. It came with the fix of [W1455](W1455-clone-beside-a-new-node.md), and was in no release.
- **Found by:** a test of that fix.
- **How it showed:** Wallets waited 9.6 s after a kill, where 1 s is promised. The node had another peer, and accepted payments.
- **Cause:** The sponsor waited until its node was `caught_up`, which takes every peer's word. It needs only that the node would have a busy clone's payments.
- **Fix:** A node that has had a link for 30 s will do, or for 3 s if it lacks no backlog.
- **Test:** The case `restarted_sponsor_waits_for_its_nodes_paused_peer`.
