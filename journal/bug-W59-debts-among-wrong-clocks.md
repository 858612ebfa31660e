# W59: a node keeps no debt if its clock is behind, and half of its peers' are too

- **State:** fixed, unless most peers share the error and the node restarts before its clock is put right. It was what [W46](bug-W46-debts-and-a-clock-that-is-behind.md) left, and has been shown only in stories.
- **How it shows:** A new node and one of its two peers have clocks that are ten minutes behind. The other alone holds some payments, and leaves without delivering them. Once the clocks are right, the node denies those. Nothing is lost.
- **Cause:** Only a clock that is refuted opens later stamps with a peer, and keeps debts from ending. It took the folder or most peers to refute one.
- **Test:** `protocol: and_if_half_of_them_are_as_wrong`.
- **Fix:** Half of the votes now [refute a clock](trusting-the-clock.md#one-range-of-times), and their word outlasts them.
  If fewer say that it is later, and leave, they are remembered. They count as debtors of anything once the node's own clock is set forward, so a liar alone takes nothing away (`and_if_most_of_them_are`).
- **What is left:** That memory is not kept in the folder. It would take a record of debts that do not count yet, and has not been tried. `and_if_its_clock_is_then_put_right_across_a_restart` is expected to fail.
- **Cost:** See [T13](bug-T13-one-netgroup-is-outvoted.md).
