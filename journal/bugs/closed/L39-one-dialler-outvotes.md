# L39: one dialler with an odd clock cancelled six right peers

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** A listener that was three hours behind accepted again once a dialler came that was a day behind. The payment never spread.
- **Cause:** The inbound vote was the span of all inbound clocks. One that contained the node's own counted for it, and a tie went to the clock.
- **Fix:** Inbound peers have no say beside an outbound one. Without any, half of them are enough to say that it is later, so one dialler that shares the error does not shield it either.
- **Test:** The case `one_wrong_dialler_outvotes_all_other_peers`, and `protocol: no_dialler_keeps_the_other_peers_from_refuting_a_clock`.
- **Cost:** See [T13](T13-one-netgroup-is-outvoted.md).
