# T75: in a heal with chains, a node on a limited line is `busy` for 10 to 25 s

- **State:** open. It is the cost of the fix of [W114](bug-W114-receipt-for-a-dropped-orphan.md), which was a wrong answer.
- **Found by:** the attack on that fix.
- **How it showed:** A node with one peer was offered half of its cap. After a cut of 25 s it refused 4,780 of 18,249.
- **Cause:** The peer drops the children that it has no room for, and gives no receipts for them. The node takes that for a thin uplink.
- **Tried:** Nothing yet. A second kind of receipt could count for the uplink, and not for `relayed`.
- **Test:** The case `busy_for_dropped_orphans_in_a_heal` is expected to fail.
