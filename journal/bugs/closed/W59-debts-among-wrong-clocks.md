# W59: a node keeps no debt if its clock is behind, and half of its peers' are too

- **State:** fixed. It was what [W46](W46-debts-and-a-clock-that-is-behind.md) left, and has been shown only in stories.
- **How it shows:** A new node and one of its two peers have clocks that are ten minutes behind. The other alone holds some payments, and leaves without delivering them. Once the clocks are right, the node denies those. Nothing is lost.
- **Cause:** Only a clock that is refuted opens later stamps with a peer, and keeps debts from ending. It took the folder or most peers to refute one.
- **Test:** `protocol: and_if_half_of_them_are_as_wrong`.
- **Fix:** Half of the votes now [refute a clock](../../decisions/trusting-the-clock.md#one-range-of-times), and their word outlasts them.
  If fewer say that it is later, and leave, they are remembered. They count as debtors of anything once the node's own clock is set forward, so a liar alone takes nothing away (`and_if_most_of_them_are`).
  They are kept in `debts.txt` from when they say so, marked `ahead`, so that this holds across crashes and restarts too (`and_if_its_clock_is_then_put_right_across_a_restart`, which failed before, and the story after it).
- **Cost:** See [T13](T13-one-netgroup-is-outvoted.md). After a reboot the downtime cannot be told from a step. So a peer whose clock was ahead by less than twice that stops the node's 404s until it has been visited, or the stamps have expired. Earlier releases take such a line for a debt that counts.
