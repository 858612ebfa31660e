# L16: a lone node accepted by a clock that was set back while it was down

- **State:** fixed within one boot. After a reboot it is [L10](../open/L10-one-wrong-clock.md).
- **How it showed:** Down for 10 s while its clock was set back by 9 s, with 2 s of error allowed, it accepted a payment that would expire that much too soon. A node that runs through such a step says `busy`.
- **Cause:** The machine's uptime showed the step, but the downtime was added only as far as the wall clock bore it out.
- **Fix:** If the clock lags by more than `max-clock-error` and a thousandth of the downtime, the downtime counts all the same.
- **Test:** `a_clock_that_was_set_back_during_the_downtime_does_not_cut_that_short`; the case `clock_set_back_during_a_downtime`.
- **Cost:** If the clock was ahead before, and has been put right, waiting with the node stopped no longer ends its `busy`. Peers do, or removing `time`, as the runbook says.
- **Attacked:** No `busy` came of stops and kills with 0 to 4 s of downtime, a suspend, a step forward, five steps back of 1.5 s with 2 s allowed, or a torn `uptime`.
  A clock that was 5 s ahead and was put right made a node with a peer `busy` for 10.2 s. A lone one stayed so across restarts, which is the cost above.
