# Deaths in a heal

**Status:** only the first change stays. The other two (`cf1ee271`) were [taken back](#taken-back) in `da6f7ea5`. Below, *the final code* is `cf1ee271`.

## The problem

One death could leave a debt that nothing proved, and all nodes then refused digests until expiry ([T33](../bugs/closed/T33-unproven-for-a-lifetime.md)).
Such a death is rare: 2 of 15 simulated lives with four deaths each had one. So real deaths were too few to learn from.

A build for tracing therefore *pretended* deaths. Every 2.4 s, each node made the debt that each peer would leave, gave it to the usual proofs, and printed what was left after 40 s.
In one run of 24 real nodes at 500 tx/s, about 830 such debts lasted, and 590 of them arose in the 30 s after the heal. The others were of busy slices, and of newcomers.

| What was left | For how long a death would leave it |
|---|---|
| Fingerprints between pools that are far apart. Each side gets the same payments in its own order | 3 s in a story, and 15 to 20 s on real nodes |
| The same from a dialler's answer to a split. A listener does not probe it again | Over 15 s, until its next pass |
| All stamps, of a dialler that has supplied a backlog | Up to 25 s |
| The bucket of a busy slice, whose parity was dropped with the link | 1.5 s after each echo |

That run's one real lasting debt was a dialler's five payments in a slice of 355. It made all 24 nodes refuse.

## The choice

No message is new, and only proof ends a debt.

| Change | Its story | Without | With |
|---|---|---|---|
| An echo's parities are tried after its link has ended (`readiness/landing.rs`) | A listener dies just after an echo: debts, of 6 | 6 | 0 |
| A dialler that has supplied much is covered once it has paused | It dies 8 to 16 s after its heal: nodes unsure, of 15 | 9 | 0 |
| After a gap of 256, a peer is asked for parities that tell any subset (`readiness/wide_parities.rs`) | A listener dies in a heal, a second after it last showed anything: nodes unsure, of 20 | 8 | 3 |
| | The same, if it was catching up itself | 17 | At most 2 |

Until that dialler is covered, its debt of all stamps now lasts even if it had once been probed. It used to lapse then. Otherwise the new probe would have weakened the evidence of its next backlog.

**Cost:** an answer takes up to 24 kB. A node asks for 1 MB at once, and 8 B more for each admission. A reading passes wrongly once in 2^32, and an answer gets seven at most.

## On real nodes

Each row is one run of 7 minutes on seed 1: 24 nodes at 500 tx/s, in the dev profile, on three to five cores beside other work. The seed does not fix the victims.

| Build | Digests refused | Pretended deaths that left a debt | At the end |
|---|---|---|---|
| Before, traced | 57% | About 830 | All refuse, after a death in the heal |
| An early version that asked more often, traced | 7.6% | About 150, when counted 80 s before the end | None refuses |
| The final code | **90%** | Not traced | All refuse, since about the time when a listener vanished, long before the cut |

**So no gain is shown on real nodes for the final code, and the aim of 5% is missed.** The last run kept no logs. Six of its payments were lost with their only holder, and 96 submissions lacked a parent.
So its refusals may be right: since `aeaba78d`, a dead peer's orphans and their parents stay named until they expire. Or a debt of a busy slice caused them. Trace that first.

**Did `aeaba78d` make deaths worse?** Not in the ways above. Its parent gives the very same figures in the four stories, and it did not change which fingerprints a death leaves.
Whether its longer-lived names add refusals in ordinary life was not measured.

## Taken back

With `cf1ee271`, `heals::on_the_next_seed_they_do_not` failed: payments with an ancestor in the backlog took 33.8 s, where 30 are allowed. It passes without that commit, and fails without the changes to lost peers or to crowds.
Which of its two changes did that was not traced. A late payment is worse than a refusal, and real nodes had shown no gain, so both went. Their stories stay, and are expected to fail.

## What failed

Each of these versions asked more often, and broke an existing test. The last column is the rule that it left.

| Attempt | Result | Now |
|---|---|---|
| Ask only where a difference has lasted 2.5 s | Pretended deaths left 206 debts in five stories, against 284. The heal's first seconds were untouched | At once, if either node is behind |
| Ask at once about every difference | 73 debts, but 2.5 MB in a story in place of 0.13 | Only after a gap: 79 debts, and 1.2 MB |
| Ask any dialler whose difference has lasted | 519 questions in a sound network among late stamps, and a payment under siege took 7.9 s of the 7.7 allowed | The same |
| Ask at any rate | A heal at the peak took 31 s | Up to 3,000 tx/s |
| Ask over any line, with 1 kB to spare | Payments were late on lines of 500 B/s and 30 kB/s. Resting after a refusal did not cure that, nor did a refusal by the thin node | Not while answers queue |
| Ask for as long as the gap lasts | A liar wasted 843 kB in two minutes, of 200 allowed | For 30 s, and not a distrusted peer |
| Ask while short of processor time | The heal on an eighth of a core was late | Not then |
| Ask in a catch-up too | It cured `nor_should_its_stamps_stay_unproven`. But it changed the order of two dials in `what_a_peer_has_shown_is_not_denied_during_a_partition_of_90_s`, which then failed | Not then |
| Let parities stand only for what was shown before the question | On a slow line the peer had always shown more by the answer | For all before the answer |

That story of the partition rests on luck. If Bob reaches the holder a second before Carol does, she is still ready when he passes on the first of the backlog. She denies nothing.

A wrong guess cost one real run: peers that had *ever* sent Unread were passed over, and every peer with a caveat sends that.
The figures of pretended deaths are from before most of these rules, each of which gives up some of the gain.
