# T259: an uplink that stays thin for minutes makes payments late

- **State:** open.
- **Found by:** Running `thin-uplink-long.toml` at the promised 10 s. No test ran that scenario.
- **How it showed:** One of 100 simulated nodes was offered 2.2 Mbit/s and could send 1, for 150 s. On seed 1, delivery took 33.8 s at p99 and 54.4 s at most, and the others' payments took 34.2 s. That breaks the scenario's own limits too, as do `busy` and `resume`. Nothing was lost. Real nodes were not tried.
  `16d6c9c3` is as late on that seed, with 33.3 s at p99, but keeps `busy` and `resume`.
- **Cause:** Not traced. The worst backlog began to grow only after about a minute, and reached 170,000. So it is not [T2](T2-accepted-before-noticing.md), which is of the first seconds.
- **Fix:** None.
- **Test:** The case `uplink_that_stays_thin_delivers_late` is expected to fail.
- **Failed attempts:** None was built.
