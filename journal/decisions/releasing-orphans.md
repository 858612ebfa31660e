# Releasing orphans faster than they come

**Status:** current. The code is `crates/protocol/src/intake/mod.rs`.

## The problem

Two bounds pull against each other.

- One parent can free thousands of forged orphans, and each costs up to 64 look-ups. So [H3](../bugs/closed/H3-orphans-hang-the-relay.md) capped those for each tick, and its test allows a stranger under 100,000 in a tenth of a second.
- In a catch-up ticks are rare, and the cap came to about 200,000 a second: 2,900 payments with 64 parents. Whatever comes meanwhile descends from an orphan. At any higher rate the node [never caught up](../bugs/closed/N1362-many-parents-never-heal.md).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Steps a millisecond apart, as for clients' children | It gives a stranger the whole thread. H3's 5,000 orphans need 320,000 look-ups, which would all fall into one tenth of a second |
| Have the replay wait while a release is due | It needs those steps too, or the replay goes at the cap. And a stranger's orphans could hold the replay up |
| A higher fixed cap | H3's bound allows about 650,000 a second. That is 9,500 payments with 64 parents, so it only moves the cliff |
| Remember the parents that were just found | It helps only where children share their parents |
| **Arrivals pay** | A transaction that is admitted at once costs a look-up for each parent, and that has no cap. So one that comes while a release is put off may as well cause four times that. An orphan takes about twice that, since it is filed anew several times. So the orphans shrink at any rate of arrival, and a stranger gets work only in proportion to the bytes that it sends |

The higher cap is kept beside it, for the orphans that are left when nothing more comes.

| | 0.3.0, as reported | Now |
|---|---|---|
| 4,000 a second with 64 parents, after an outage of 15 s | Never catches up | Within 10 s |
| 7,000 a second with nine, after a cut of 90 s | 33 to 35 s and 800,000 orphans, in three runs of five | Under 7 s, and 107,000 orphans |

## Found on the way

- A parent whose children were put off, and that damage then took, had them filed under it again and again until the cap was used up. With steps between ticks that would have gone on for as long as it was lost. The release now stops at the first.
- What a step between two ticks admitted was told to the flood and the repair only with the next input that admitted anything.
