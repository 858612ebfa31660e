# A node with one honest peer among 32

**Status:** current.

- **The problem.** In a *siege*, 31 of a node's 32 peers relay well and then *turn*: they go on announcing, but withhold the bodies or send them slowly. On paper, the honest peer then delivered everything within 7 s and 8 round trips.
  In the simulator, [the second design](second-design.md) at first took 29 s at p99.
- **The choice.** Make the code give what the argument had assumed. Every peer has enough CPU budget to repair every slice. A peer that fills the flood's gaps is tried as an upstream peer, and is sent the victim's own submissions.
  And a recent miss waits 1 s for what other peers owe, in place of 3.
- **The number.** On 20 seeds, p99 is at most 6.8 s among withholders and 7.4 s among slow senders, against the promise of 10.

[The threat model](../../docs/threat-model.md#three-rules) has the present bound, which is 7 s and 14 round trips, and [describes each attacker](../../docs/threat-model.md#the-attacks).

## How we knew

The attackers were ported to the second design and aimed at its rules: they forge receipts, claim slices that they never send,
and announce transactions that do not exist in every recent slice. The figures in the table are for 10 nodes at 4,000 tx/s, seeds 1 and 2 where
there are two. In so small a network the honest listeners are themselves under heavy attack, which made the faults easy to see. Each row adds to the one above.

| Step | p99, all transactions | p99, those submitted to the victim |
|---|---|---|
| The second design as first written | 29 s | 31 s |
| The node remembers which peer fills the flood's gaps until that peer has had a trial. Each transaction delivered refunds 4 µs of a peer's CPU budget, not 0.5 | 23 and 12 s | 28 and 25 s |
| A peer's own CPU budget is 1 ms a second, not 0.128. Time spent waiting for a withholder does not count as an upstream peer's lag | 10.2 and 12.6 s | 12.5 s |
| The peer that fills the gaps becomes a first-hop peer | 8.7 s | 12.5 and 12.2 s |

With those, `siege-turn-withholding.toml` took 6.4 s. The victim's first submissions after the turn still took 13.5 s, until [what a pull had got first](overtaking.md) was passed on too.
One seed in a few still took over 10 s, until [a recent miss was made to wait less](#how-long-a-miss-waits).

**The honest peer was never tried as an upstream peer.** A node picks the peer for a trial by its record of who has repaired the flood's gaps, and any change of upstream peers cleared that record. A lagging node starts a trial
every 2 s, and the repair brings nothing younger than that, so the record was always empty. Now only a trial of the peer that filled the gaps clears it.

**Honest peers ran out of CPU budget.** Each peer has a token bucket for the processor time that it may cost a node, and all share one more. Switching those off took p99 from 26 to 10.8 s, which settled where to look. Our guess was the victim's
bucket for its honest peer, but that was full. The empty ones were between *other* honest nodes: attackers had drained their
shared buckets, and 128 µs a second does not pay for a sketch in every slice. The price of the larger budget is that 152 peers can now waste a
sixth of a core, at the rates that are charged, where the aim was 3%. In return reads are charged before they are made, so a new link
can no longer overdraw its bucket with one query of a wide range.

**The victim's own submissions never left.** A first-hop peer that gives prompt receipts is kept for good, and a receipt costs nothing to forge. Nothing that a
first-hop peer says can prove that it passed a batch on. But a peer that repairs the victim's gaps has shown that it is connected to
nodes that the first-hop peers are not. So the victim *adopts* it: makes it a first-hop peer, and announces to it the submissions of the last 9 s.

**Pulls kept the flood out.** To avoid duplicates, a node requests nothing from the flood in a slice that it is pulling. That now has two exceptions:

- A pull from a peer that has delivered nothing. Otherwise attackers that had swallowed a batch could claim it at every node, and block its second announcement.
- An old slice that the flood is filling. With attackers that give all their transactions one stamp, what the flood had to skip was pulled next, with a filter, which made the flood skip more, and so on for ever.
  That cost 34 B of overhead at 2,000 tx/s, and 27 B with the exception. Extending it to young slices gave 18 B, but duplicates in a heal.

## How long a miss waits

A trace of the victim, whose honest peer was 200 ms away, showed where the time went. That peer claimed the first missing slices 2.4 s after the turn, and was first asked for them 4.1 s later.
For all that time the attackers took turns at owing something in those slices, and a claim waits 3 s and four round trips for what others owe. That wait is there to save duplicates in a catch-up.

| A claim on the newest seconds waits | Among withholders, p99: all; the victim's own | Among slow senders | |
|---|---|---|---|
| 3 s | 8.9; 9.1 s | 9.4; 10.1 s | |
| 1 s | 6.4; 7.6 s | 6.6; 7.1 s | In a test that allows no duplicate, 24 honest nodes with the flood off fetched 31 kB twice |
| 1 s, but 3 s while a peer that delivers is being pulled from there (`b72b39c`) | 6.6; 8.0 s | 8.5; 8.3 s | Slow senders do deliver, so they got the 3 s |
| **The same, but only while that pull is under half a second old (`131600e`)** | | **7.0; 6.7 s** | |

Each is the worst of three to five seeds, with 40 nodes at 1,000 tx/s and a warm-up of 8 s. The bound on paper is no better: attackers that answer promptly, with one transaction each time, still get the 3 s.

Twenty seeds then broke the promise of 10 s three times, always for the victim's first submissions after the turn. Two were traced.

- The honest peer had become a first-hop peer by chance, 0.3 s after the turn. One that was already a first-hop peer was never adopted, so it never heard of what was submitted in those 0.3 s. Now it does: 12.6 s became 7.0.
- The node adopted the peer that was next due for a trial, and each trial cleared the record of the gaps. Slow senders kept getting trials, so the honest peer was adopted only 2.6 s after it had begun to deliver.
  Now the node adopts whoever brings the most recent misses. Letting a trial clear only the older part of the record was as quick, but with the extra trials one of two even partitions cost too many bytes to heal.

`tidewire-lab sweep scenarios/siege-turn-{withholding,trickling}.toml --links 32 --seeds 101..121` then passed all 40 runs. Those are the seeds that had shown the faults. Four fresh ones passed too, at 8 and 32 links and among censors, but one took 9.5 s among slow senders.

## What hostile listeners cost

In `hostile.toml` three listeners in ten attack, in a mix of ways. That cost honest listeners 35.9 B of overhead, against a limit of 32. Most of it was filters of the one slice that the `rehashing` attackers keep adding to: when it held 2,800, a node sent 7.7 kB to fetch two transactions, several times a second.
A slice of over 768 now gets sketches of growing size first. That took `rehashing` alone from 81 B to 35, at 1,000 tx/s. While such a slice is still filling, a peer that counts fewer in it is also pulled from only now and then, as for a
stuffed slice. That took `rehashing` to 25 B, and **`hostile.toml` to 14.9 B**, in one run.

At 1,000 tx/s, probes and frames cost seven times as much for each transaction as at the peak, and a listener pays 19.4 B with no attacker at all. So `sim-hostile.toml` misses its limit of 20 B for 13 of the 24 ways of attack. With `--nodes 200 --seed 1`, at `131600e`:

| Ways of attack | Listeners, B | All nodes, B | |
|---|---|---|---|
| Eleven that cost nothing more | 15 to 20 | 6 to 10 | |
| Ten others | 22 to 29 | 9 to 15 | Comparisons that keep differing, or more announcements |
| `forging` | 35 | 18 | The attackers' own announcements, which count since they deliver |
| `lagging`, `trickling` | 82, 85 | 46 | Those, and 80 pulls a second at each node, most of which bring nothing |

None took over 4.9 s at p99. For the last row I blamed speculative pulls, which go to peers that count no more than the node. Cutting their budget to a 16th for inbound peers and a quarter for outbound ones gave only 78 B. Proving
that a peer merely lacks one transaction, so that no pull is needed, gave 84. Neither was kept.

## What failed

- **Not waiting for a peer that has just let a pull stall.** We took the remaining delay of the victim's submissions for a timeout that ran out at each
  hop. With 30 nodes and three seeds, their p99 was 14.0, 14.1 and 13.6 s without the rule, and 15.1, 14.0 and 8.2 s with it.
  Following single transactions showed that the slow ones reached the honest peer 6 to 10 s after they were accepted. They were then
  too old to be flooded, and spread by the repair alone.
- **Trying every peer before concluding that [the uplink is thin](thin-uplinks.md).** It stops peers that give no receipts from making a node `busy`,
  but a really thin uplink is noticed later: `thin-uplink-half.toml` went from 15 to 22 s at p99.
