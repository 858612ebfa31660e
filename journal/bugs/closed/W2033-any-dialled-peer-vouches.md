# W2033: after an upgrade, any peer that the node dials vouches

- **State:** fixed.
- **Found by:** a test of the core's promises.
- **How it showed:** A node of 0.3.0 lost a segment as it was upgraded. It dialled a brand-new node, and denied the 100 payments.
- **Cause:** That release keeps no list of replicas, and the first form of the list let every dialled peer stand for those, to spare a refusal.
- **Fix:** That rule is deleted. A peer counts once it has been compared.
- **Test:** The case `any_dialled_peer_vouches_after_an_upgrade`.
- **Cost:** A loss without IDs that the first start after an upgrade finds is in doubt until it expires, or the operator runs `forget missing` (T1507).
