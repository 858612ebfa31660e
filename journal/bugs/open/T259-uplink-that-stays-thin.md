# T259: an uplink that stays thin for minutes makes payments late

- **State:** open.
- **Found by:** Running `thin-uplink-long.toml` at the promised 10 s. No test ran that scenario.
- **How it showed:** One of 100 simulated nodes was offered 2.2 Mbit/s and could send 1, for 150 s. On seed 1, delivery took 33.8 s at p99 and 54.4 s at most, and the others' payments took 34.2 s. That breaks the scenario's own limits too, as do `busy` and `resume`. Nothing was lost. Real nodes were not tried.
  `16d6c9c3` is as late on that seed, with 33.3 s at p99, but keeps `busy` and `resume`.
- **Cause:** The window made receipts prompt, so after 30 s the uplink no longer counted as limited, though clients were still refused. It cannot become so again while the window keeps the queue under 32 kB.
  The node then served 4,000 pulled payments in 10 s, and checks took 55 to 99 kB/s of its 125. The worst backlog reached 170,000.
  The first seconds are late too, which is [T2](T2-accepted-before-noticing.md).
- **Fix:** None.
- **Test:** The case `uplink_that_stays_thin_delivers_late` is expected to fail.
- **Failed attempts:** The switches `c1` and `c2` of `d824da75` keep the uplink limited, and answers to checks short, for as long as the window is prolonged.
  In a trace of the first 150 s, checks then stayed under 12 kB/s, and from second 40 on the node accepted 64 to 120 a second, where it had fallen to none.
  But the first submissions still waited 16 s. The run was stopped before its verdict, and no other test was run with that rule, so it was removed. It is the one to try again.
  With 40 nodes that all listen, the limit did not lapse.
