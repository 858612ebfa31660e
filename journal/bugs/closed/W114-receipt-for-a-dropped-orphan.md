# W114: `relayed: true` for children that the peer dropped as they came

- **State:** fixed.
- **Found by:** the attack on the fixes of W81 and W107. It is older than those.
- **How it showed:** A node's only peer was catching up, and lacked the parent of 80 large children. All were called relayed, and the peer had thrown 11 to 16 away.
- **Cause:** The receipt was decided before the room for orphans was trimmed.
- **Fix:** It is decided afterwards, by what the node then has. An orphan that it keeps still earns one, as [the API](../../../docs/api.md) says.
- **Test:** `protocol: an_orphan_that_is_dropped_gets_no_receipt`, and the case `relayed_true_for_an_orphan_that_was_dropped`.
- **Cost:** [T75](T75-busy-for-dropped-orphans.md), which is fixed.
