# T243: a lone listener on a thin uplink sometimes sends its backlog three times

- **State.** Open. It is a regression.
- **Found by.** Testing of the whole suite.
- **How it showed.** The case of [T61](../closed/T61-lone-listener-sends-all-a-copy.md) had not healed in 40 s, where the line needs 13. In eight runs of each, side by side, `16d6c9c3` took 16 to 19 s and `039f4492` 17 to 23. `ec974989` failed twice, and `e01ade2e` once.
- **Cause.** Not traced. It probably came between `039f4492` and `ec974989`, with the changes to evidence, callbacks and questions. Two earlier failures were wrongly put down to a crowded machine, after one rerun each.
- **Fix.** None has been tried.
- **Test.** The case `lone_listener_sends_every_dialler_a_copy` is unchanged. CI still runs it, but now expects that it may fail.
