# How two bridges agree on a stamp

**Status:** current.

The steps below were later [deleted](bridge-without-a-clock.md).

- **The problem.** A bridge wraps a payment from the old flooding network in a transaction, whose stamp is part of its ID. There must be several bridges, and they cannot wait for each other. If they stamp differently, one payment becomes two transactions.
- **The choice.** The stamp is the time that the payer signed, moved in whole steps of two minutes if the payment is late.
- **The number.** None of 540,000 payments became two transactions. With the time of arrival as the stamp 93 to 100% did, and with that time rounded to two minutes, up to 1%.

## Why the clock cannot do it

A node takes a stamp only within two minutes of its own time. So any rule that sees only the payment's hash and the clock must
give another answer four minutes later, and there is a moment at which its answer changes. Two bridges can be on either side
of that moment. Rounding only makes it rarer: about the gap between the bridges, divided by the step.

## What was tried

Two nodes, two bridges and two stand-ins, as real processes, at 500 payments a second for 120 s. Three in ten have a parent. In a
*race* both bridges get each payment at once. *Apart*, the second gets it a second later, and the nodes have no link, as when Tidewire is
partitioned or only slower than that. All four rules and `measure.py` are in `8a290d5`. Payments that became two transactions, of 60,000:

| The stamp is | Race | Apart |
|---|---|---|
| The time of arrival | 55,764 | 60,000 |
| That, rounded to two minutes | 25 | 570 |
| That, rounded to a grid that the payment's hash shifts | 5 | 673 |
| **The payment's own time** | **0** | **0** |
| The same, for payments that are 1 to 10 minutes late | | 635 |

At 7,000 a second for 60 s, the chosen rule doubled none of 420,000 in a race, with p99 at 108 ms, 4.9 s of CPU and 67 MiB.

Every bridge here looked in its node's pool before it wrapped. I had hoped that this alone would do, and the first row shows that
it does not: the other bridge's transaction is still on its way. Looking is for a bridge that comes minutes later.

Plain rounding would also put two minutes of traffic, 840,000 transactions, into one 64 ms slice. The hashed grid spreads them, and is what to use if
payments have no time. The chosen rule is that same grid, shifted by the payment's time, which puts the moment of change a minute away from where
payments usually arrive. So late payments need no second rule, and fare as the hashed ones do.

Not built:

- **One active bridge, or one for each range of hashes, with others that step in after a timeout.** It doubles whenever the timeout is
  wrong, as in every partition, and a dead bridge delays its share by that timeout.
- **A stamp that floods beside the payment.** It means changing 60,000 legacy nodes in order to replace them.
- **Letting bridges submit old stamps.** Every node would have to know who is a bridge.

## Loops

I expected to mark what came from the other side. But a bridge cannot see another's marks, and with one envelope for each payment an
echo is a repeat, which both networks already drop. Two loops remained.

**Through a wallet's own stamp.** A wallet stamps by its clock, one bridge carries the payment out, and it floods to the other bridge before
Tidewire has delivered there. That doubled 30,189 of 60,000, though none came a third time. Holding such payments back for 10 s would hide it except in
partitions, and needs a queue that knows of parents. Instead wallets follow the bridges' rule, and a validity rule tells them if they do not.

**Through expiry.** Each network forgets a payment after two hours, at different moments. A bridge that restarts in between finds it on one side
only, and gives it two more hours on the other. So a payment may cross only within half a `ttl` of its time, either way. Whatever is
made in that span outlives it.

## Parents

A doubled parent doubles its children too, which is why 1 s in 120 gave over 0.83%. If each bridge kept the envelope that it met
first, a chain would stay doubled for good. They keep the lesser ID, and so agree again once both have seen both.

## What it costs

The payer's time is some seconds old when a payment crosses, and Tidewire's flood favours fresh stamps. I had not expected that to matter so soon.
This is `sim scenarios/peak.toml --duration 20s --seed 1`, with five nodes submitting and `load.wrong_clocks = 1`, one run each:

| Stamps are out by up to | Overhead | To the last node, p99 |
|---|---|---|
| Nothing | 4.4 B | 0.9 s |
| 2 s | 7.2 B | 0.7 s |
| 5 s | 10.2 B | 8.5 s |
| 10 s | 9.8 B | 7.8 s |
| 30 s | 8.0 B | 5.5 s |

The slow deliveries were a fault of the protocol, which [has been fixed](overtaking.md). The extra bytes remain. Those stamps err both ways, and a bridge's only one way. Adding the legacy network's usual delay to every stamp would centre them, and keep the rule
deterministic. That constant has to come from the real network, so the example has none.

## What a bridge costs

- **A bridge** carried 7,000 payments a second with 8% of a core, and added about 0.1 s. It keeps about 130 B for each payment
  in the pool, which would be 7 GB after two hours of the peak. It keeps nothing on disk, so after any failure it reads both
  pools again, while the other bridges do the work.
- **A bridge's node** may be first with most payments, and sends each of its own about four times: 90 Mbit/s at the peak.
- **Delay on Tidewire.** A payment that has spent seconds in the legacy network arrives with an old stamp, and the flood leaves old stamps
  to the repair. In 120 simulated nodes, stamps up to 2 s out cost no time. Up to 5 s out, p99 went from 0.9 s to 8.5 s. That comes on top of
  the legacy network's own delay, so link the bridges' legacy nodes well, and expect crossing payments to miss the 10 s at times.
