# Proving that a dead peer held nothing more

**Status:** replaced by [gaps](evidence.md). It describes 0.2.1, but for when a snapshot was asked for, which [had changed](every-difference.md#snapshots).

What a peer has shown is owed after it has gone. But a fingerprint proves only the very same set, and a node that is catching up among late stamps never has that set.
So a listener that died during a catch-up made the node refuse until expiry ([T33](../bugs/closed/T33-unproven-for-a-lifetime.md)).
Now each description by hashes is followed by a *snapshot*, which can be checked against any superset. In a story, 1 newcomer of 40 is left refusing, where 25 were.

## How it showed

Among 30 real nodes at 1,200 tx/s, with churn, a rolling restart, a cut of 90 s and a surge, 2% of wallets had clocks up to a minute off. Two of 16 newcomers refused to the end, and each such node is 3.3% of all answers.

`stories/bereaved.rs` reproduces that in three seconds a seed: four listeners, 300 tx/s, 17 late stamps a second, and a catch-up of about ten seconds. One listener dies 0.3 to 12 s into it. What stayed unproven:

| Range | The peer had | Why no guess found it |
|---|---|---|
| The past, by the tree | About 20,000 | Late stamps are added to it while the node catches up |
| The future, by the tree | 6 to 300 | They are a few among all that the node later gets there |
| Buckets of a second, by sums | About 300, or 3 to 13 near the present | The same two causes |
| One of the flood's own slices | 2 to 8 | The peer had only what had reached it |

The guesses go by the order of admission. A newcomer's order says little, presumably because most of what it gets waits for a parent first.

## The design

A peer has all of the old stamps, nearly all up to the present, and few beyond. So a snapshot is a fingerprint, a sketch and a list.
The peer sizes the sketch: a client whose stamps are 30 s late will add 30 s of its payments to the past, so it adds up the lateness of what arrives, and takes twice that.

The sketch and the list only pick the subset. The proof is the peer's count and a sum of 64 bits. Elements alone have 32 bits, and a hidden payment would pass for one of 100,000 once in 43,000 times.
The node decodes nothing unless the peer leaves. In the story a snapshot took about 4 kB.

| | Newcomers left refusing, of 40 | Restarted nodes, of 22 | Real nodes, seed 1: 503 for fresh 404s | For digests |
|---|---|---|---|---|
| Before | 25 | 5 | 8.7% | 12.1% |
| Asked for after each echo, if the backlog is large | 1 | Not run | Not run | Not run |
| And right behind each probe | 0 | Not run | 3.1% | 9.7% |
| Whatever the backlog, within a ration | 1 | 1 | 1.7% | 4.4% |

- **Hashes are compared again throughout a catch-up,** and each echo replaces the last. One snapshot for each link, the first idea, would have covered only the first echo.
- **Asking after the echo** leaves a round trip in which the echo is owed and has no snapshot. So the question now leaves with the probe.
- **Only for large backlogs** cured all 16 real newcomers. But two nodes that had been restarted a few seconds before a listener died were left with two of the flood's slices each, which stops all whole digests.
  So the size of the backlog no longer counts, and a ration bounds the bytes.

- **Late stamps as the sign of wrong clocks** also sent 19 snapshots in a simulated heal on an eighth of a core, where congestion makes the flood late. That marginal heal happened to end in time for once, which is no gain of theirs.
  Now only stamps beyond the present count. The price is that a network whose clients are only ever late gets no snapshots. The table is from before this change.

With the last row's build, real nodes on seeds 2 and 3 gave 503 for 1.7 and 2.5% of fresh 404s, and for 2.5 and 2.7% of digests. No node had a debt at the end of the three runs.
The largest share of the refused 404s came in the half minute of the heal, in which nodes do lack payments. Each is one run, on four cores of a busy machine, and asks for only some hundreds of digests.
The run from before also had a listener refuse for 87 s after a peer's pause, with no debt. That was not traced.
Each of the three runs had one 404 within 10 s of the heal, which the trial allows. The three runs before them had none, and an earlier one without snapshots had two.

**The final build missed the limit of 5% on seed 1,** its only run: 5.0% of fresh 404s and 8.4% of digests, and five 404s within 10 s of the heal. One newcomer of 16 kept a debt to the end, and why was not traced.
The trial gave no verdict, since its recorder stood still for 4 s. One run cannot tell whether the narrower sign caused that debt, or one of the cases [below](#what-is-left).

On 3,000 fresh seeds, the oracle found no wrong answer. The same seven seeds broke a rule of time with snapshots and without. Its seed 1262 is cured.
A node that takes every sketch for covered fails `but_a_payment_that_only_she_held_is_not_denied`. That story does not notice the same for the list, which a unit test covers.

## What was only reckoned

| Idea | Why not |
|---|---|
| The barrier's parities, which need no new message | They need to know which transactions the peer may lack. With all in doubt that is two bits for each in four minutes: 72 kB at 1,200 tx/s, for each echo |
| Sums by the second from the first probe on | The survey had such buckets among the unproven |
| A list of all that is near the present | 10 kB at 1,200 tx/s. Half a second back, most has arrived, so the sketch takes those |
| One salt for all peers | No two of their answers are of the same set |
| A last word from a peer that stops | The listeners here were killed |

## What is left

- A peer that dies between its first echo and its first snapshot, or as the catch-up ends, when its debt has no fingerprint. Each has a story that is expected to fail.
- A peer of an earlier release, one that is not whole, an inbound one, and any peer of a node that has only paused.
- A snapshot is not in `debts.txt`, so a node that restarts before it has been filled has to guess. The file's format is unchanged.
- For all those, the guessing stays, so this deletes no code.
- Above the peak, a snapshot is refused for its size. Its time on a real node at the peak was not measured: the figures in the code are estimates.
