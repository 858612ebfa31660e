# N7: a slow name server or proxy kept a node alone

- **State:** fixed.
- **How it showed:** With the first of two name servers down, each look-up took 5 s, and the node never reached its seed.
- **Cause:** The 2.5 s of a dial included the look-up or the proxy, and the late answer was thrown away.
- **Fix:** A late look-up serves the dials of the next minute. A dial through a proxy gets twice as long as the proxy has lately needed, which four late connections at a time go on to measure.
- **Test:** `an_answer_that_is_too_late_for_one_dial_serves_a_later_one`; `a_proxy_may_take_longer_than_a_dial_does`.
- **Cost:** Behind a slow resolver an address may be a minute stale. Behind a slow proxy a dial that nobody answers keeps its slot for up to 60 s.
- **Failed attempts:** A flat 30 s for a proxy was dropped: behind a prompt one, every dial across a partition would have kept its slot that long.
