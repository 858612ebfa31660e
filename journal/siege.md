# The second design under siege

When 31 of a node's 32 peers relayed well and then withheld, the rewritten protocol took 29 s at p99, against a bound of
7 s and 8 round trips on paper. The argument was sound, but it assumed three things that the code did not give: that the
honest peer is allowed the work, that it is ever tried as an upstream peer, and that the victim's own submissions leave.
With those mended, `siege-turn-withholding.toml` takes 6.4 s. The victim's own first submissions still took 13.5 s, until
[what a pull had got first](overtaking.md) was passed on too. They now take 5.5 to 8.4 s.

## How we knew

The attackers were ported to the new wire and aimed at its rules: they forge receipts, claim slices that they never send,
and announce phantoms in every recent slice. The figures in the table are for 10 nodes at 4,000 tx/s, seeds 1 and 2 where
there are two. So few listeners are themselves under heavy attack, which made the faults easy to see.

| Step | p99, all | p99, the victim's own |
|---|---|---|
| As rewritten | 29 s | 31 s |
| A gap is kept until its supplier has had a trial; a transaction pays back 4 µs of work, not 0.5 | 23 and 12 s | 28 and 25 s |
| A peer's own budget is 1 ms a second, not 0.128; waiting for a withholder is not an upstream peer's lag | 10.2 and 12.6 s | 12.5 s |
| The peer that mends the gaps becomes a carrier | 8.7 s | 12.5 and 12.2 s |

**The gap.** Any change of upstream peers cleared the record of what the repair had brought. A lagging node starts a trial
every 2 s, and the repair brings nothing younger than that, so the honest peer was never seen. Now only the supplier's own
trial clears it.

**The budget.** Switching it off took p99 from 26 to 10.8 s, which settled where to look. Our guess was the victim's
bucket for its honest peer, but that was full. The empty ones were between *other* honest nodes: attackers had drained their
shared buckets, and 128 µs a second does not pay for a sketch in every slice. The price is that 152 peers can now waste a
sixth of a core, by the price list, where the aim was 3%. In return reads are priced before they are made, so a new link
can no longer overdraw its bucket with one wide question.

**Receipts.** A carrier that gives prompt receipts is kept for good, and a receipt costs nothing to forge. Nothing that a
carrier says can prove that it passed a batch on. But a peer that has to repair our gaps has shown that it is connected to
something that the carriers are not, so it is told of the last 9 s.

A claim from a peer that has delivered nothing also no longer keeps the flood out of a slice. Otherwise attackers that
had swallowed a batch could claim it everywhere, and block its second announcement.

Nor does a pull keep the flood out of an old slice that the flood is filling. With attackers that stuff one millisecond, what the
flood left out was pulled next, with a filter, and so on for ever: 34 B of overhead at 2,000 tx/s, and 27 B since. Doing so in
young slices too gave 18 B, but duplicates in a heal.

## What failed

- **Not waiting for a peer that has just let a pull stall.** We took the victim's remaining tail for patience spent at each
  hop. With 30 nodes and three seeds, its p99 was 14.0, 14.1 and 13.6 s without the rule, and 15.1, 14.0 and 8.2 s with it.
  Following single transactions showed that the slow ones reach the honest peer 6 to 10 s after they were accepted. They are then
  too old to be flooded, and spread by the repair alone.
- **Trying every peer before taking the uplink for thin.** It stops peers that give no receipts from making a node `busy`,
  but a really thin uplink is noticed later: `thin-uplink-half.toml` went from 15 to 22 s at p99.
