# T293: on an uneven line, two backlogs delay new payments and still take turns

- **Kind:** Late payments
- **Summary:** On a line that is much thinner one way, backlogs at both ends can delay new payments by 2 s, and take 31 s where the line needs 20.
- **State:** mostly fixed. The fix of [T93](../closed/T93-two-backlogs-take-turns.md) had caused the delay, and did not help on such lines.
- **Found by:** testing of the fixes for heals and crowds.
- **How it showed:** With 1 Mbit/s up and 8 down, the worst new payment took 3.3 to 4.9 s, against 0.7 to 1.6 s before. The heal took 28 to 39 s either way, where the line needs 15 to 20.
- **Cause:** A peer could owe as much as it had been sent, up to 256 kB, which is two seconds of its uplink. Its own pulls waited behind that, so its downlink idled.
- **Fix:** That allowance is for the time that pulls wait on their way out, so the node now measures that. It is an echo's round trip, less the path and the wait on the way back, which the peer's stamps show.
  A peer may owe what it delivers in that time and 200 ms, and 16 kB more, up to four times what it is sent and 512 kB (`Responder::owed_in_return`). Links on which backlogs cross get a ping each second, and two a second in all. A link without a recent echo keeps the old rule.
- **Test:** The case `backlog_down_delays_new_payments_up` now passes, with 1.4 s at worst. So does the story `on_an_uneven_line_a_backlog_down_does_not_delay_new_payments_up`.
- **What is left:** At a listener that dials nobody, two stories with larger payments take 31 s, and new payments 1.8 and 2.2 s. `on_an_uneven_line_a_backlog_of_large_payments_does_not_delay_new_ones_to_a_lone_listener` was expected to fail. That was not traced.
  On real nodes with a listener that does dial, the first new payment took 2.2 s. And even the rest are over half a second, as with [one backlog](T316-one-backlog-delays-new-payments.md).
- **Cost:** The pings. T93's tighter case took 26 to 32 s with the constants that were tried, 30 with these, and 27 to 31 before. Its limit is 31, so it can still fail.

## What was tried

These are four stories with an uneven line and a lone listener, and T93's nine with an even one.

| A peer may owe | Uneven: heal, s | The worst new payment, s | Even: heal, s |
|---|---|---|---|
| What it is sent, as before | 38 | 1.6 to 2.8 | 24 to 28 |
| Nothing | 24 to 39 | 0.6 to 1.6 | **31 to 35** |
| Also no more than half to all of what it has sent in a second, and 16 to 64 kB | 37 to 38 | 1.4 to 3.1 | 23 to 30 |
| Ever less once it is sent over 150 kB a second | 24 to 38 | 0.6 to 2.5 | 24 to 29 |
| By the timed wait, but no more than it is sent | 32 to 37 | 0.6 to 1.8 | 25 to 29 |
| By the timed wait, up to 256 kB | 25 to 34 | 0.6 to 1.9 | 26 to 29 |
| **Up to 512 kB** | 22 to 31 | 0.8 to 2.2 | 26 to 29 |

Only the last was committed. At a listener that also dials, the worst payment still took 1.6 to 2.3 s with the pings, since the first echo already stood in the queue. Timing the way back from the dialler's first probe made that 1.0 to 1.1 s.

**A wrong guess** was to bound the allowance by what the peer has lately sent. On real nodes the worst payment then took 3.1 to 3.9 s, against 2.5 without. Amounts cannot tell the two kinds of line apart, since a full uplink slows the downlink until the line looks even.

## With the replay

The story that was expected to fail keeps its limits now. Real nodes have not been measured again.
