# The second design under siege

When 31 of a node's 32 peers relayed well and then withheld, the rewritten protocol took 29 s at p99, against a bound of
7 s and 8 round trips on paper. The argument was sound, but it assumed three things that the code did not give: that the
honest peer is allowed the work, that it is ever tried as an upstream peer, and that the victim's own submissions leave.
With those fixed, `siege-turn-withholding.toml` takes 6.4 s. The victim's own first submissions still took 13.5 s, until
[what a pull had got first](overtaking.md) was passed on too. One seed in a few still took over 10 s, until
[a recent miss was made to wait less](#how-long-a-miss-waits). On 20 seeds, p99 is now at most 6.8 s among withholders and 7.4 s among slow senders.

## How we knew

The attackers were ported to the new wire and aimed at its rules: they forge receipts, claim slices that they never send,
and announce phantoms in every recent slice. The figures in the table are for 10 nodes at 4,000 tx/s, seeds 1 and 2 where
there are two. So few listeners are themselves under heavy attack, which made the faults easy to see.

| Step | p99, all | p99, the victim's own |
|---|---|---|
| As rewritten | 29 s | 31 s |
| The node remembers which peer fills the flood's gaps until that peer has had a trial; each transaction delivered refunds 4 µs of CPU, not 0.5 | 23 and 12 s | 28 and 25 s |
| A peer's own budget is 1 ms a second, not 0.128; waiting for a withholder is not an upstream peer's lag | 10.2 and 12.6 s | 12.5 s |
| The peer that fixes the gaps becomes a first-hop peer | 8.7 s | 12.5 and 12.2 s |

**The trial.** Any change of upstream peers cleared the record of what the repair had brought. A lagging node starts a trial
every 2 s, and the repair brings nothing younger than that, so the honest peer was never seen. Now only the supplier's own
trial clears it.

**The budget.** Switching it off took p99 from 26 to 10.8 s, which settled where to look. Our guess was the victim's
bucket for its honest peer, but that was full. The empty ones were between *other* honest nodes: attackers had drained their
shared buckets, and 128 µs a second does not pay for a sketch in every slice. The price is that 152 peers can now waste a
sixth of a core, at the rates that are charged, where the aim was 3%. In return reads are charged before they are made, so a new link
can no longer overdraw its bucket with one wide question.

**Receipts.** A first-hop peer that gives prompt receipts is kept for good, and a receipt costs nothing to forge. Nothing that a
first-hop peer says can prove that it passed a batch on. But a peer that has to repair our gaps has shown that it is connected to
something that the first-hop peers are not, so it is told of the last 9 s.

A claim from a peer that has delivered nothing also no longer keeps the flood out of a slice. Otherwise attackers that
had swallowed a batch could claim it everywhere, and block its second announcement.

Nor does a pull keep the flood out of an old slice that the flood is filling. With attackers that stuff one millisecond, what the
flood left out was pulled next, with a filter, and so on for ever: 34 B of overhead at 2,000 tx/s, and 27 B since. Doing so in
young slices too gave 18 B, but duplicates in a heal.

## How long a miss waits

A trace of the victim, whose honest peer was 200 ms away, showed where the time went. That peer claimed the first missing slices 2.4 s after the turn, and was first asked for them 4.1 s later.
For all that time the attackers took turns at owing something there, and a claim waits 3 s and four round trips for what others owe. That wait is there to save duplicates in a catch-up.

| A claim on the newest seconds waits | Withholding: p99; the victim's own | Trickling: the same | |
|---|---|---|---|
| 3 s | 8.9; 9.1 s | 9.4; 10.1 s | |
| 1 s | 6.4; 7.6 s | 6.6; 7.1 s | 24 honest nodes with no flood fetched 31 kB twice, and must fetch nothing twice |
| 1 s, but 3 s behind a pull from a peer that delivers (`b72b39c`) | 6.6; 8.0 s | 8.5; 8.3 s | Slow senders deliver |
| **And only while that pull is under half a second old (`131600e`)** | | **7.0; 6.7 s** | |

Each is the worst of three to five seeds, with 40 nodes at 1,000 tx/s and a warm-up of 8 s. The bound on paper is no better: attackers that answer promptly, with one transaction each time, still get the 3 s.

Twenty seeds then broke the 10 s three times, always for the victim's own first submissions. Two were traced.

- The honest peer had become a first-hop peer by chance, 0.3 s after the turn. A first-hop peer was never adopted, so it was never told of those 0.3 s. It is now: 12.6 s became 7.0.
- The peer to adopt was the one next due for a trial, and each trial clears the record of the gap. Slow senders kept getting trials, so the honest peer was adopted 2.6 s after it had begun to deliver.
  Now whoever brings the most recent misses is adopted. Letting a trial clear only older stamps was as quick, but the extra trials broke **storm** in one of two even partitions.

`tidewire-lab sweep scenarios/siege-turn-{withholding,trickling}.toml --links 32 --seeds 101..121` then passed all 40 runs. Those are the seeds that had shown the faults. Four fresh ones passed too, at 8 and 32 links and among censors, but one took 9.5 s among slow senders.

## What hostile listeners cost

`hostile.toml` cost listeners 35.9 B, against a limit of 32. Most of it was filters of the one slice that attackers keep filling: at 2,800 members a node sent 7.7 kB to fetch two transactions, several times a second.
A slice of over 768 now gets sketches of growing size first. That took `rehashing` alone from 81 B to 35, at 1,000 tx/s. While such a slice is still filling, a peer that has fewer is also asked only now and then, as for a
stuffed one. That took `rehashing` to 25 B, and **`hostile.toml` to 14.9 B**, in one run.

At 1,000 tx/s, where probes and frames weigh seven times as much, a listener pays 19.4 B with no attacker at all. So `sim-hostile.toml` misses its 20 B for 13 of the 24 ways. With `--nodes 200 --seed 1`, at `131600e`:

| Ways | Listeners, B | All nodes, B | |
|---|---|---|---|
| Eleven that cost nothing more | 15 to 20 | 6 to 10 | |
| Ten others | 22 to 29 | 9 to 15 | Comparisons that keep differing, or more announcements |
| `forging` | 35 | 18 | The attackers' own announcements, which count since they deliver |
| `lagging`, `trickling` | 82, 85 | 46 | Those, and 80 pulls a second at each node, most of which bring nothing |

No way took over 4.9 s at p99. For the last row I blamed the pulls that are made on a doubt. Making those 16 times dearer for inbound peers and 4 times for outbound ones gave only 78 B. Proving
that a peer lacks just one transaction, which needs no pull, gave 84. Neither was kept.

## What failed

- **Not waiting for a peer that has just let a pull stall.** We took the victim's remaining tail for a timeout that ran out at each
  hop. With 30 nodes and three seeds, its p99 was 14.0, 14.1 and 13.6 s without the rule, and 15.1, 14.0 and 8.2 s with it.
  Following single transactions showed that the slow ones reach the honest peer 6 to 10 s after they were accepted. They are then
  too old to be flooded, and spread by the repair alone.
- **Trying every peer before taking the uplink for thin.** It stops peers that give no receipts from making a node `busy`,
  but a really thin uplink is noticed later: `thin-uplink-half.toml` went from 15 to 22 s at p99.
