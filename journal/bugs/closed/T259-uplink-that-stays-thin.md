# T259: an uplink that stays thin for minutes made payments late

- **State:** fixed, for nodes with over 16 outbound links. It has not been seen with fewer, nor looked for.
- **Found by:** Running `thin-uplink-long.toml` at the promised 10 s. No test ran that scenario.
- **How it showed:** One of 100 simulated nodes was offered 2.2 Mbit/s and could send 1, for 150 s. On seed 1, delivery took 33.8 s at p99 and 54.4 s at most, and the others' payments took 34.2 s. That breaks the scenario's own limits too, as do `busy` and `resume`. Nothing was lost. Real nodes were not tried.
  `16d6c9c3` is as late on that seed, with 33.3 s at p99, but keeps `busy` and `resume`.
- **Cause:** The window made receipts prompt, so after 30 s the uplink no longer counted as limited, though clients were still refused. It cannot become so again while the window keeps the queue under 32 kB.
  The node then served 4,000 pulled payments in 10 s, and checks took 55 to 99 kB/s of its 125. The worst backlog reached 170,000.
  The first seconds are late too, which is [T2](../open/T2-accepted-before-noticing.md).
- **Fix:** With over 16 peers that it trusts, a node's uplink stays limited for as long as its clients' window is prolonged (`Uplink::prolong_window`).

  | Seed 1, simulated | p99, s | The slowest, s | The others' p99, s |
  |---|---|---|---|
  | Before | 35.9 | 43.1 | 36.1 |
  | For any number of peers, with short answers to checks | 2.4 | | |
  | The same without those (`668ccfd8`) | 2.4 | 18.0 | 1.6 |
  | **For over 16** | 2.4 | 18.2 | 1.8 |

  All the scenario's own limits are kept now. Other seeds and real nodes were not run.
- **Test:** The case `uplink_that_stays_thin_delivers_late` runs that. It takes 12 core-minutes, so CI does not.
- **Cost:** Such a node passes on no flood, and answers few comparisons, for as long as it turns clients away.
- **Failed attempts:** The switches `c1` and `c2` of `d824da75` keep the uplink limited, and answers to checks short, for as long as the window is prolonged.
  In a trace of the first 150 s, checks then stayed under 12 kB/s, and from second 40 on the node accepted 64 to 120 a second, where it had fallen to none.
  But the first submissions still waited 16 s. The run was stopped before its verdict, and no other test was run with that rule, so it was removed. `c1` has turned out to gain nothing.
  `c2` for any number of peers broke `and_in_ten_seconds_while_they_go_on` (16.6 s) and `so_do_they_on_a_very_thin_line` (45 s). Their nodes have two and six peers. Why those fall behind was not traced, and the bound of 16 is the one that crowds have.
  With 40 nodes that all listen, the limit did not lapse.
