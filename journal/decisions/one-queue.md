# One queue and one ration for a thin uplink

**Status:** current. It supersedes [arrears](arrears.md), and the detectors of [thin-uplinks](thin-uplinks.md) and [busy](busy.md).

- **The problem.** `flood/uplink` had 1,233 lines in eight files: two detectors of a thin line, a third for the cap, a ration, a bound on each peer's gap, and a test of the line. Each had been added for one failure.
- **The choice.** Three rules.
  1. The line is too thin if its queue would take seconds to leave at the pace of the receipts.
  2. Copies for followers have receipts too, so they count in the clients' window.
  3. Clients yield two bytes of the line for each that a peer pulls late. No peer is tracked.
- **The number.** 594 lines in four files, and about 660 fewer in the protocol. Of 400 worlds that were not used for tuning, 14 deliver late where 31 did. The first seconds are no better, and false alarms are somewhat worse.

## Before and after

*Before* is `0fd45181` for the search and `85141c79` for the scenarios. *After* is `4e2b3a4e`. Pulls and readiness changed in between too.

| Worlds of `busy::in_any`, `SEEDS=3000..3300,13000..13100` | Before | After |
|---|---|---|
| Late after the first 20 s | 31 | 14 |
| Late in those | 47 | 50 |
| A peer is still over 20 s behind at the end | 0 | 1: seed 13036, where its backlog shrinks |
| Needlessly `busy` | 16 | 16 |
| Under a third of the line is used | 6 | 8 |

| `tidewire-lab sim` | Before | After |
|---|---|---|
| `thin-uplink-one-peer.toml`, p99 on seeds 1 to 40 | 5.5 to 9.7 s | 5.4 to 8.7 s, but **43 s on seed 28** |
| `thin-uplink-half.toml`, seeds 1 to 6 | 9.3 to 12.8 s, with 15 to 19% of `busy` | 9.2 to 13.4 s, with **20 to 27%** |
| `thin-uplink.toml` with 16 nodes, 6 links and 1,400 a second, seeds 1 to 6 | 5.4 to 9.5 s | 5.0 to 9.2 s, but **11.8 s on seed 2** |
| `busy` on the four seeds of [T3](../bugs/open/T3-busy-with-an-idle-uplink.md) | 0, 0, 16 and 1% | **14, 0, 13 and 3%** |

On seed 28 a batch that had long left was announced again, and its receipt passed for a prompt one. The next 2 s of silence then passed for a cut, and the window lapsed. Such a receipt no longer counts under a window. Seeds 1 to 100 then take 4.6 to 9.7 s, where the old code takes 4.9 to 10.5.

On real nodes the cases of T1, T67, T86, N26 and N41 passed once each, before the last two changes below.

## What each part gains

These are counts of the 300 worlds used for tuning, `SEEDS=0..200,10000..10100`, on a draft. The old code had 22, 0, 0 and 22. A difference of one or two is noise.

| The draft | Late | Backlog stuck | Behind | Needless | |
|---|---|---|---|---|---|
| Whole | 20 | 1 | 1 | 24 | |
| The window lapses while pulls go on | 20 | 1 | 2 | 23 | |
| Lasting pulls do not stop second copies | 21 | 1 | 3 | 22 | |
| Clients do not pay for followers' copies | 22 | 1 | 1 | 24 | |
| A capped backlog goes to all peers at once | 20 | 3 | 1 | 24 | |
| Followers are told of a backlog's children | 20 | 2 | 1 | 24 | |
| No peer is presumed to follow | 20 | 1 | 1 | 24 | Removed, and put back: seed 110 took 62 s |
| Light loads are rationed too | 18 | 1 | 1 | 24 | Chosen, since sparing them gained nothing |

## Wrong guesses

The drafts were not committed.

| Guess | What happened | Cure |
|---|---|---|
| A follower's late copy can count as a pull | 10 worlds of 300 fell behind | Rule 2, with a capped pull counted as taking the whole line: 2 |
| The delay on the way back need not be measured | Paths that turned longer brought 67 to 78% of `busy` | It is measured again: none |
| The ration can begin with the window | One false alarm refused 52% | It waits 3 s, and a load that has jumped gets ten round trips |
| Peers that are behind pull without pause | They compare for 10 to 20 s, and clients took the line back | A spell of pulls outlasts a pause: late worlds fell from 23 to 15 |
| A known load is a queue of under 2 s | A line that fell to half its load was noticed late | It is the load times the wait |
| Two round trips of patience do for any path | On paths of 750 ms, 0.5% were refused | At least six, and four more of queue. Measuring at the last receipt did not help |

Not cut: `flood/first_hop` still has 1,090 lines, and the guards against cuts, hiccups and cold links remain, in `uplink/hearing.rs`.

## The thin listener

The ration starved light loads beside a backlog, which was [T184](../bugs/closed/T184-holders-turn-clients-away.md). The other regression, [a thin listener's first seconds](../bugs/open/T2-accepted-before-noticing.md#with-one-queue), is not cured.

In three traces, clients got their window 1.4 to 1.6 s into the stall, with 600 to 640 kB queued. The line needs 5 s for that, but it took 8 to 9, with gaps of up to 2.5 s between receipts. What fills those gaps was not found.

These are real nodes in the dev profile, on six shared cores. The second and third rows ran side by side.

| Design | Seeds | p99 | At 10 s or over |
|---|---|---|---|
| One queue, with a draft of T184's cure (`bd7a6e2e`) | 1 to 8 | 7.8 to **10.6 s** | 1 of 8 |
| The same | 11 to 18 | 8.8 to **10.0 s**, mean 9.5 | 1 of 8 |
| The earlier design restored (`885dee7f`) | 11 to 18 | 7.9 to 9.2 s, mean 8.6 | None |
| One queue, refusing all pulls but the first hop's and followers' until the queue has drained (`8472a8f8`) | 1 to 8, and 1 to 6 again | 8.1 to **13.2 s** | 9 of 14 |

The last row was a wrong guess: that other peers' pulls fill the gaps with second copies.

The earlier design is better in this trial. It was not restored, since it is late in 31 of the search's 400 worlds against 14, and its tests had not been run on the later pulls and readiness.
