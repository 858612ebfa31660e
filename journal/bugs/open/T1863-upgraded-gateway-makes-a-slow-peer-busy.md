# T1863: an upgraded gateway makes a slow peer of 0.3.0 busy

- **Kind:** `busy` without need
- **Summary:** A node of 0.3.0 whose syncs take 0.3 s refuses about a sixth of its own submissions while an upgraded gateway sends it payments. Upgrading that node ends it.
- **State:** open, and no fix has been tried. It came with the cure of [W1477](../closed/W1477-letters-beside-0-3-0.md), which is a wrong answer and so stays.
- **Found by:** a test of the changes to the pledge and to replicas.
- **Cause:** The gateway asks such a peer about its receipts five times a second. Each question makes it sync on its writer's thread, and its clients wait behind that.
- **To try:** Ask a peer no more often than a few times as long as its last answer took.
- **Test:** The case `upgraded_gateway_makes_a_slow_peer_of_0_3_0_busy`.
