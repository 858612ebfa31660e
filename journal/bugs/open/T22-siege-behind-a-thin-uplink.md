# T22: under siege, a node whose uplink is too thin gets withheld payments late

- **Kind:** Late payments
- **Summary:** If nearly all its peers withhold payments, a node with a thin uplink gets them after 15 s or more.
- **State:** open.
- **How it showed:** 31 of a node's 32 peers withheld bodies, while its clients offered more than its uplink carried. At 100 kB/s the slowest payment took over 16 s, and at 20 kB/s over 24 s, where the bound is 7 s and some round trips.
  All came in the end. Late stamps made it slower, but were not needed.
- **Cause:** Not traced. Such a node probes at a third of the pace, so it hears its one honest peer every 6 s, and its requests queue behind its own payments.
- **Fix:** None.
- **Test:** `glances::the_bound_under_siege_holds_behind_a_thin_uplink`, which is expected to fail.
- **Cost:** None.
- **Failed attempts:** Pulling slices in flight over a thin uplink too, which [N15](../closed/N15-late-stamps-hide-a-withheld-payment.md) leaves out, gained nothing in five stories.

## With no attacker

In a story, the only holder of a backlog behind 25 kB/s gets some new payments after 15 s, since its requests wait behind the history. That is what [T183](../closed/T183-requests-wait-behind-history.md) has left.

## Probing at the full pace

With the switch `pp` of `d824da75`, a node whose uplink is limited compares as often as any other. The test still failed at its first payment, so that was removed. The slower probes are not the only cause.
