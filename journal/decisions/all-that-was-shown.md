# All that a peer has shown stays owed

**Status:** current. It ends [W601](../bugs/closed/W601-holder-dies-before-it-has-told.md), [W1300](../bugs/closed/W1300-announced-burst-is-denied.md), [W1301](../bugs/closed/W1301-backlog-of-a-relay-is-denied.md) and
[W1302](../bugs/closed/W1302-pushed-burst-is-denied.md), and makes [T600](../bugs/open/T600-gap-though-nothing-is-lost.md) much likelier.

**Problem.** [Gaps](evidence.md) kept only what could be checked: claims, lists, samples and counts. A peer shows much more than that, and what it had prepared for its death waited behind its bodies.
Five cases on real nodes denied accepted payments for good.

**Choice.** One rule: whatever a peer has shown, by any message, stays owed until the node holds it, it expires, or the operator gives it up. A refusal comes before a wrong answer.

| What was shown | Is kept as | And ends when |
|---|---|---|
| An announcement that the flood has not settled in 1.5 s, has skipped, or has open when the link ends | Itself | Each short ID is matched in the pool, and the checksum comes out |
| A large push | A preview, which is an announcement that is not answered | The same |
| A fingerprint that differs | The last one of each slice, with its parity | Some of the pool has that very fingerprint |

An open request needs no record, since its announcement is kept until all its members have come.

## Announcements

- **Short IDs alone would not do.** At the peak, a lost payment has the tag of another in its slice once in 2,300. The checksum makes the proof exact. Where several match a tag, elimination over GF(2) finds whether any choice gives it.
- **Slices as a gap,** which the reports proposed, could never end by arrival. Every death under load would have left one.
- **The gap is wider than the announcement if that was late,** since more is then queued behind it. It reaches the present, and as far again as its stamps lie apart.

## Overtaking

| Option | Verdict |
|---|---|
| An Announce overtakes bodies | Not built. A slow peer's announcements are late, which is what has a faster one asked first |
| Samples and lists overtake | Unsound. They also pass an Echo that was made before them, and its cover takes them back |
| The driver keeps fewer bodies | Not built. It changes every measure of queues, and the kernel still holds 128 kB |
| **A claim overtakes, and a copy of the rest** | Only after a write of bodies has taken 100 ms, so a healthy link sends nothing more |

An announcement is kept for 30 s even if it is covered, for the second reason.

## Fingerprints

A hash cannot be taken apart, so the node guesses the peer's set from the order of its own log. The guesses are a trial's, whose figures are marked. The parity, the budget and the overflow are new.

| | 0.3.0 | The trial | Now |
|---|---|---|---|
| Stories that refuse without need | | 18 of 643 | 19 of 1,171, of which 17 are the same |
| The oracle's 300 loss worlds from 41,000,000: wrong answers | 0 (trial) | 0 | 0 |
| The same: needless lasting refusals | 19 (trial) | 36, and 27 with all its patches | 23 |
| Stories of departures on real nodes, half with full lines: denials | | | 0 of 60 |
| Deaths in a steady network that leave a gap, of 24 each with none, 0.3% and 5% of clocks wrong | Not run | Not run | 0, 0 and 0 |
| Digests refused beside restarts, on five seeds | 5.9, 4.3, 3.2, 6.7 and 1.9% | 15 to 17% on an early build | 9.8, 5.7, 6.6, 12.7 and 10.2% |

The last two rows are from before the grounds below were deleted. The search of usual worlds was stopped within its first 300, with no wrong answer.
Worlds 620015 and 620079 refuse without need, and 620030 is late. They were neither traced nor run on 0.3.0.

**Why the rest cannot be guessed.** The sets that stayed unmatched were printed against the node's log. A newcomer's has 10 to 40 later payments scattered through 4,800, and a busy slice 50 to 100 in flight. Each guess spends some of a hash's 32 bits, so no search reaches those.
A sketch would have to hold as many differences, at 4 B each, for each of 32 parts on each link. And its maker would have to read its whole pool, where the tree costs nothing. It was not built.
Within a bucket the parity already is such a sketch. Single slices have none.

**Deleted,** after the trial: the gap for the last peer with sparse samples, the one for a circuit's crossing, the one for a peer without a claim, and the one for a burst without a claim. A range that is unlisted needs no gap of its own once a fingerprint of it has followed.

## Wrong guesses

- **That a preview goes ahead because it is sent first.** It was in one frame with the bodies.
- **That a tenth of a core for matching is little.** A starved node in a heal has little more. Its heal took 33 to 38 s in three runs, with a limit of 30. A node that is short of time or late now has 0.2% for gaps, and none for linked peers.
- **That the overload's simulation had got worse.** Six runs had a p99 of 8.8 to 17.3 s, with a limit of 15. But 0.3.0 has 8.1 to 17.9 s on its first six seeds. Any change of the bytes on the wire draws that test anew.
- **That a thin uplink has room for both.** With previews of its queued submissions and the flood's slices in its first probes, `so_does_a_node_that_only_dials` took 10.3 s, with a limit of 10. Without either it takes 9.95 s. Its claim stands for the first, and the second is left out while the uplink is thin.
