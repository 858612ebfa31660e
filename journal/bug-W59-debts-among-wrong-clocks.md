# W59: a node keeps no debt if its clock is behind, and half of its peers' are too

- **State:** open. It is what [W46](bug-W46-debts-and-a-clock-that-is-behind.md) left, and has been shown only in stories.
- **How it shows:** A new node and one of its two peers have clocks that are ten minutes behind. The other alone holds some payments, and leaves without delivering them. Once the clocks are right, the node denies those. Nothing is lost.
- **Cause:** Only a clock that is refuted opens later stamps with a peer, and keeps debts from ending. It takes the folder or most peers to refute one.
- **Test:** `protocol: and_if_half_of_them_are_as_wrong`, which is expected to fail. The same story passes if that peer's clock is right.
- **Tried:** No fix. To believe one peer's clock would let any peer that claims a later time, and leaves, take away all 404s and digests for a `ttl`.
  It may be safe to remember such peers, and to count them as debtors only once the node's own clock is set ahead. That record would have to outlast a restart.
