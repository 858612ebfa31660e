# T160: a surge on processors that are nearly enough recovers slowly from a shortage

- **Kind:** Stops, warnings and costs
- **Summary:** If processors are short in a surge, a payment takes nearly twice the CPU, and clients are turned away for long. Among 500 nodes, the slowest was 21 s late at the median.
- **State:** open. [The collapse and the outage's overhead are cured](../../decisions/late-flood.md).
- **How it shows:** Sixteen nodes on five cores carry 42,000 tx/s, and lose most of their processor time for 5 s. Delivery then takes 4.8 to 6.1 s at p99, and 2 to 3% are never accepted. A lasting load of 1.4 times their capacity took over 10 s at the median, when last tried.
- **Cause:** A payment still costs 1.5 to 1.9 times the usual. Clients that were turned away come back with old stamps, which scatter over many slices. Neighbours whose announcements wait also announce more to each other.
- **Tried:** See that page. [Comparing on few links](../../decisions/crowds.md) does not apply, since these nodes have six.
- **Test:** `sim: they_should_get_over_one_that_is_twice_as_deep`, at a tenth of the rate, is expected to fail: 2.3% of answers are needlessly `busy`. So is its milder twin, which passed for a while by the luck of its seed. On seeds 1 to 4, `d505188a` had 0, 1.07, 0 and 1.66% there, and the code after the work on speed 0.17, 1.20, 0 and 0.52, for a limit of 0.1. Both leave about 3% of payments unaccepted on every seed. In that one, with debts, 3.2% of answers were needlessly `busy`, and with [the mark](../../decisions/the-mark.md) 0.25%. With the gaps of 0.3.0 it was 6 to 11%, also without their receipts or look-ups, and that is not traced. Real nodes have not been run again: `tidewire-lab testnet scenarios/surge.toml --rate 75000` failed on five cores. Its verdict depends on the machine, so CI does not run it.
