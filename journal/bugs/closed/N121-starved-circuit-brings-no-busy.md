# N121: the more the cap starved a circuit, the less that counted

- **State:** fixed.
- **Found by:** Testing against the record of clients' requests.
- **How it showed:** A node sent 88% of its `--max-upload` to one peer. The node beyond its other, full peer got 9% of the payments, and nothing was refused.
- **Cause:** Only a peer with a fair part of the line set the pace. But under a cap the flood goes first.
- **Fix:** A circuit that the node's own cap has held back in the last 5 s counts, however little it gets. In the case 57% are accepted, and p99 is 7.9 s.
- **Test:** `busy::pulled::and_though_the_dead_end_alone_takes_nearly_all_of_the_cap`, and the case `starved_circuit_brings_no_busy`.
- **Cost:** While the cap is used up, a stranger's circuit [can pace clients](../open/T269-strangers-cost-clients-their-rate.md) without taking a quarter of it.
