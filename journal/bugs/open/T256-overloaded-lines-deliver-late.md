# T256: a surge beyond what the lines carry is delivered in 22 s

- **Kind:** Late payments
- **Summary:** In a simulated surge to five times what the lines carry, payments take 22 s at p99. *No fault needed.*
- **State:** open.
- **Found by:** Running `overload.toml` at the promised 10 s. Its own limit is 30 s.
- **How it showed:** 100 simulated nodes, whose lines receive 1,400 transactions a second, were offered 7,000 for 20 s. On seed 1 they refused three in four and lost nothing, but what they accepted took 22.4 s at p99. That also misses the 15 s of overloaded processors. Real nodes were not tried.
- **Cause:** Not traced. The worst backlog was 13,400 transactions, which is nearly 10 s of a line, and most of it was there 2 s into the surge. It may share its cause with [T4](T4-overload-cycle.md).
- **Fix:** None.
- **Test:** The case `overloaded_lines_deliver_late` is expected to fail.
- **Failed attempts:** With [comparisons on few links](../../decisions/crowds.md) and a wider window for the flood it takes 22.8 s. With 8 links it takes 19.1 s, so the links are not the main cause. Nothing was built that refuses sooner.
