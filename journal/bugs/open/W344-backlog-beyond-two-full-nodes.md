# W344: a backlog that was crossing two full nodes is denied after the further one dies

- **State:** open. It is what is left of [W333](../closed/W333-backlog-beyond-a-dead-carrier.md).
- **Found by:** Testing of the fixes of denials.
- **How it shows:** A node has pulled 1,150 of 10,000 payments through a row of two. The second is killed. After 20 s the node gives 404s and a digest without the rest. If the holder dies instead, only the digest is wrong.
- **Cause:** What a circuit has shown counts only once its *first* carrier has left. That one was never shown the backlog, so it does not doubt at first hand.
- **Another form:** The holder dies, and its only carrier starts afresh. That settles the debt, though it never held those payments.
- **Attempts:** W333's fix, in two steps. Neither reaches this form.
- **Left to try:** Make a debt of it as soon as the circuit ends. Circuits also end whenever a carrier gets room, so that needs a way to settle it, or many heals would leave [T33](T33-unproven-for-a-lifetime.md).
- **Test:** The cases `backlog_beyond_two_full_nodes_is_denied` and `wiped_carrier_settles_what_lay_beyond_it` are expected to fail.
