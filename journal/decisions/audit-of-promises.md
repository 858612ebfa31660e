# Checking the promises with a recorder that shares no code with the node

**Status:** current.

- **The problem.** The test network's checker uses the node's own client, and shares its authors' assumptions.
- **The choice.** Someone who wrote none of the code [lists the promises](../../docs/promises.md), records what real nodes answer while they are killed, paused, cut off and damaged, and holds
  the record against each promise. That is [`audit/`](../../audit/README.md), in Python. It is run again after each round of fixes, and [every change to a test is reviewed](../changed-tests.md) too.
- **The number.** In thirteen runs of all its *trials*, each a small network under one set of faults, no accepted transaction was lost, except with a data folder that the trial destroyed. New trials found four ways in which a node answered 404 for a transaction that had been accepted.
- **Its limit.** No trial has more than 12 nodes, thin lines or attackers, so it says nothing of scale or of attacks.

An [earlier audit](audit-of-durability.md) looked only at durability, with a recorder that was not kept.

## What it found

| Fault | Evidence | Remedy |
|---|---|---|
| `verify` called a sound folder damaged | A loss of power between the syncs of a segment's index and its directory left a file that recovery repairs without loss, and `verify` exited with 3 | The index's first block must prove where the records end. Calling every short index harmless would have excused lost records too |
| A node whose clock was hours behind was ready as soon as that was put right | It answered 404 while it lacked 2,598 of 3,716 | `a914b79` |
| Three wiped nodes were ready while the only holder could not read its disk for 10 s | One lacked 31,160 of 36,392 | `b1c31c3` |
| The same with 45 s, tried once on `107aaa9` | A peer that does not deliver was believed for only 30 s | The node is then ready but [unverified](../../docs/promises.md#what-ready-means), and denied nothing for 50 s |
| That holder was killed | The wiped nodes said 404 after 0.06 s, and went on with that, a partial digest and `clock` for a repeat after it was back. With a healthy holder killed during their catch-up, 404 came after 2.6 s, and lasted for 6 s after its return | Since `99054ae` a node stays unverified for 30 s after that link is lost |
| That remedy made ready nodes refuse a listing | In rolling restarts a peer dies after showing transactions that others then deliver, and the node stayed unverified for the 30 s all the same | `1d99688` |

The runs up to `5e1ee0e` also met exceptions that the documents made: after damage, a listing gave children before a parent, and a node said OK without a grandparent. [Both are gone](parents-after-damage.md).
A third, that a node with no seed is ready with no peer, is intended.

Reading the driver's wait for a sync, the validator, the hash tree, the clock, the store and the client found no bug. It did find limits that nothing stated, which the list of promises now has.

## Every whole run

Each is one run of `audit/run` with its default limits, by someone who had written none of the code. Up to `5b411fa` they are of the first design. Names such as `storm` and `full` are [trials](../../audit/README.md).

| Commit | Outcome | Checks kept | OKs: `storm`, `expiry`, `full`, `discovery`, `commands`, and by `submit` | Gone with a destroyed folder | Worst delivery at p99; worst heal | Transactions listed before their parent, after damage |
|---|---|---|---|---|---|---|
| `9bef0e1` | Nothing broken | 196 | 110,266; 38,168; 5,136; 31,656; 16,036; 7,996 | 4 | 1.7 s; 3.9 s | 50 of 186,894 |
| `68662cc` | Nothing broken | 195 | 122,056; 40,804; 5,353; 38,320; 17,248; 8,818 | 36 | | 60 of 208,569 |
| `cb70f8b` | Nothing broken | 196 | 125,016; 42,052; 5,319; 37,797; 18,672; 9,575 | 34 | 1.9 s; 5.0 s | 42 of 213,867 |
| `200343f` | Nothing broken | 196 | 121,684; 41,828; 5,335; 36,106; 17,704; 9,030 | 14 | 0.4 s; 6.1 s | 54 of 207,742 |
| `152db60` | Nothing broken | 195 | 131,821; 42,408; 5,306; 41,755; 18,206; 9,331 | 23 | 1.7 s; 3.3 s | 46 of 225,428 |
| `2ea222c` | Nothing broken | 195 | 130,778; 42,560; 5,284; 42,338; 18,586; 9,522 | 34 | 0.3 s; 3.1 s | 42 of 223,817 |
| `5b411fa` | Nothing broken | 196 | 129,952; 43,131; 5,264; 41,816; 18,232; 9,325 | 29 | 0.4 s; 3.3 s | 38 of 221,828 |
| `5e1ee0e`, eleven trials | Nothing broken | 363 | 379,052 in all; 8,875 | 4 | **8.4 s**; 10.3 s | Some |
| `644f359` | **Too much `busy`** in four trials | | | | | |
| `99054ae`, fifteen trials | **One check broken:** ready nodes refused a listing, as told above | | | | | |
| `be02ab7`, fifteen trials | Nothing broken | 538 | 564,847 in all; 9,198 | 6 | 0.3 s; 4.0 s | None |
| `6b4470a`, fifteen trials | Nothing broken | 538 | 561,495 in all; 9,069 | 0 | 0.3 s; 3.9 s | None |
| `fc9a6f0`, fifteen trials | Nothing broken | 538 | 547,657 in all; 9,075 | 18 | 0.3 s; 3.2 s | None |
| `de70098`, fifteen trials, a development build | Nothing broken | 538 | 549,724 in all; 9,124 | 16 | 0.3 s; 3.5 s | None |

- **The 8.4 s** were in `discovery`; the other trials took 0.2 s or less. Four earlier runs of it had 0.3 to 0.4 s, and three more made to look into it had 0.3, 2.4 and 8.2 s. In the last, the delay was within one side in the
  partition's first 10 s, which is how long a dead link takes to notice. Whether that side, with three outbound links a node, was connected meanwhile is not known.
- **Too much `busy`** is more than one answer in 1,000. It also struck three trials of the earliest runs, and one of `scrub`. The bursts came in the same seconds in four to six unconnected networks, and every recorded reason blamed the disk,
  which compilers shared. The nodes did as they should, and the limit stands.
- **Four earlier whole runs did not finish**, on a machine with a load of 45 to 150 on 32 cores: `storm` ran out of its 235 s in all, and `discovery` in two. Alone, on `3d1c359`, `storm` took 183 s and broke nothing, with 94,475 OKs.
  In three runs of that time a 90 s partition healed in 3.6 to 4.8 s, though the only seed was dead and each side had filled its links.
- A pass here did not prevent [a wrong **ready** in `churn.toml`](../../results/archive/real.md#the-other-faults) on `cb70f8b`, since the audit saw only 20 returns to readiness. Nor did it prevent
  [the failure among 10,028 nodes](../../results/archive/real.md#ten-thousand-nodes-at-the-full-rate) on `200343f`.

The first of those runs, trial by trial:

| Trial | Took, s | OKs | `busy` | No answer | Other refusals | Delivery at p99, s | After a fault, s | Verdict |
|---|---|---|---|---|---|---|---|---|
| `storm` | 178 | 110,266 | 21 | 271 | 2 `missing_parents` | 0.2 | 2.0 | 36 kept, 1 exception |
| `expiry` | 123 | 38,168 | 0 | 124 | 24 `clock` | 0.2 | 3.6 | 30 kept |
| `full` | 94 | 5,136 | 1,289 | 2 | | 0.2 | 2.2 | 32 kept |
| `discovery` | 181 | 31,656 | 0 | 9 | | 1.7 | 3.9 | 35 kept |
| `commands` | 117 | 16,036, and 7,996 by `submit` | 6 | 52 | | 0.2 | 3.5 | 48 kept |
| `solo` | 65 | | | | | | | 15 kept, 2 exceptions |

## The run on `be02ab7`

One run of `audit/run` on the release build, held to 10 cores of a machine with a load of 11 to 23, took 187 s. The audit takes no seed, and draws anew each time.
All 538 checks were kept, with no exceptions. Six OKs were excused, four in `expiry` and two in `commands`: each was under 10 s old when its only folder was destroyed.

| Trial | OKs | Delivery at p99, s | After a fault, s |
|---|---|---|---|
| `storm` | 130,302 | 0.2 | 3.3 |
| `expiry` | 41,076 | 0.1 | 4.0 |
| `full` | 5,015 | 0.1 | 0.5 |
| `discovery` | 42,201 | 0.3 | 2.5 |
| `commands` | 17,892, and 9,198 by `submit` | 0.2 | 2.4 |
| `wiped` | 17,858 | 0.2 | 0.2 |
| `retired` | 83,857 | 0.2 | 2.2 |
| `disks` | 31,770 | 0.2 | 0.8 |
| `clocks` | 15,730 | 0.2 | 0.4 |
| `overload` | 32,800 | | |
| `payees` | 33,834 | 0.2 | 1.2 |
| `doubt` | 20,310 | 0.2 | 1.1 |
| `scrub` | 76,100 | under 0.1 | 0.9 |
| `operator` | 16,102 | 0.2 | 0.3 |

Held against [the list of promises](../../docs/promises.md), it leaves these to the scenarios and the crates' tests:

| Not checked | What the audit has |
|---|---|
| A heal of 90 s at the peak, and that it makes no storm; any bandwidth, so also the 30% | The time of such a heal at 360 tx/s among 12 nodes. It counts no bytes |
| Colliding short IDs, and orphans that are fetched over and over | Only that parents come first |
| Hostile peers, a thin uplink, long paths, and cuts that are one-way or partial | Silent cuts of both directions, and one slow link |
| A sync that fails or is slow, and a torn write | A full disk, failing reads, and files cut back to their last sync |
| That `busy` comes within a second; an overload of a whole network | That one overloaded node answers, and keeps what it accepted |
| **ready** while faults follow each other for minutes, where [the simulator has broken it](readiness.md#the-last-two-causes) | Returns from single faults, and from a few that overlap |
| Level memory and disk, a lifetime of two hours, an upgrade under load, the validity rule and the bridge | Three minutes of one build of the plain command |

## The run on `6b4470a`

After [three more fixes](../changed-tests.md#from-be02ab7-to-6b4470a), one run on the release build, held to 10 cores of a machine whose load rose from 13 to 61, took 193 s.
The same 538 checks were kept, with no exceptions, and no OK had to be excused. The slowest delivery at p99 was 0.3 s, in `discovery`, and the slowest after a fault 3.9 s, in `expiry`.
It leaves the same things unchecked. With no hostile peers, it says little of the fix to a peer's turn.

## The run on `fc9a6f0`

After [the last fix](../changed-tests.md#from-6b4470a-to-fc9a6f0), one run on the release build, held to 10 cores of a machine whose load rose from 9 to 63, took 192 s.
The same 538 checks were kept. Eighteen OKs were excused because their only folder was destroyed: 12 in `expiry`, four in `payees` and two in `commands`.
The slowest delivery at p99 was 0.3 s, in `discovery`, and the slowest after a fault 3.2 s, in `expiry`.
No trial sets out to give several nodes a thin uplink, so the run looks for harm elsewhere, and does not test the fix itself.

## The run on `0420ad8`

The release build was held to four cores of a busy machine, so the 24 trials ran a dozen at a time, in 194 and 175 s. Nothing was broken.

Seven trials were then added, in which the operator's remedies meet further trouble. Writing `restored` led to [L18](../bugs/closed/L18-all-clear-overlooks-a-returned-file.md), which it then met under load,
losing 1,000 OKs, and to [L21](../bugs/closed/L21-all-clear-overlooks-a-replaced-file.md). The other six broke no promise, each in two runs or more.
The draft of `restored` held it against a listener that it said `not_ready` while both its outbound peers were cut off, which is [T20](../bugs/closed/T20-only-outbound-peer-falls-silent.md). That trial and `salvaged` now excuse every node's doubts during a fault.

On a development build of `f258e31`, with L18 and L21 fixed, `restored`, `salvaged` and `scarred` broke nothing. **`disks` failed**, beside a compiler on the same cores: a node refused a digest 3 s after it could read again.
That node had also been cut off, and so had to catch up. Measured seven times on each, this takes 2.4 to 2.9 s on `0420ad8` and 2.1 to 2.8 s on `f258e31`. So the trial's 3 s, which no promise gives, leave almost no margin. It has not been changed.

## The run on `f97a773`

A development build ran the 31 trials four at a time, on four cores. Thirty broke nothing. **`chains` failed:** an emptied node whose clock was put right 4.4 s after its start still counted expired payments 5.5 s later.
It acts on its peers' time only 10 s after it first has any, and the trial allows 5 s from the step. That was [W49](../bugs/closed/W49-late-after-a-small-step.md). `disks` passed, but misses its limit after a cut now and then, which is [T11](../bugs/open/T11-slow-after-failed-reads.md).

An independent check, with 28 trials of its own, kept 51 promises and broke two, on cores that it shared with other trials. Behind a thin uplink a listener's payments took 25.5 s at p99, and among clients with wrong clocks 3% of requests got `busy`.
Those two trials broke nothing when they were run again with the same seed and less beside them, which shows only that the failures depend on timing.

Ten trials were then added, from `bereft` to `bridged`. Each ran between one and five times.

| Trial | Found |
|---|---|
| `tumult` | [H32](../bugs/closed/H32-all-wait-for-a-peer-that-was-behind.md), in one run of two: no node of eight gave a digest or a 404 again, though all were linked |
| `absentee` | [W48](../bugs/closed/W48-backlog-that-comes-by-other-peers.md) |
| `forsaken` | What is left of [T33](../bugs/closed/T33-unproven-for-a-lifetime.md). Three of five survivors gave no 404 for any stamp within eight minutes, the present among them |
| All with late stamps | A return then takes its whole timeout. A restarted node was ready after 3 s among 2 late stamps a second, 11 s among 10, and 32 s among 50 or 500. So these trials allow a minute, where their drafts allowed 30 s |

Since digests and listings are refused over unproven stamps, T33 takes those away too, until expiry: from a survivor or more in both runs of `forsaken`, and from one in one of two runs of `bereft`, where all clocks are right.
On `f97a773` every survivor had given them. `absentee` denied nothing in its one run with that change.

## Can it fail?

These were planted once, when the recorder was written.

| Defect | Found as |
|---|---|
| A build that answers before its sync (one line of `driver/batches.rs`), `--trial commands` | 4 of 7,918 OKs lost |
| `--plant short-sync` | 654 of 4,478 OKs lost |
| `--plant slow-heal` | 7,608 of 46,432 deliveries late |
| `--plant skipped-line` | 3 of 40,012 lines missing |
| `--plant lost-addresses` | The node that only dials never found a peer |

The last went unnoticed at first, when it struck only listeners: their old peers dial them, and so introduce themselves.
The five trials that were added for the second design each fail on `b743d6d`, and the trial `doubt` breaks four checks on `644f359`.

## Tried once, by scripts that were not kept

On `a75c4fd`, where the eleven older trials broke no promise:

| | Result |
|---|---|
| `payees` with the example's rule, twelve followers by `key=`, and waiters for new keys | Nothing skipped, of 29,744 OKs |
| Two bridges and their nodes, killed or paused 13 times in 40 s | Of 21,244 payments, none was missing, came twice or lost a parent |
| Clients that connect anew for each try, and never back off | With 3,200 all were answered. With 9,600 the OKs stayed level and none was lost, but **3,726 requests had no answer in 15 s** and 212 were reset |

On `152db60`, with a proxy that can cap lines. One node in eight is struck for 30 to 40 s, under a load of about 1.1 MB/s. Every check held but that of `busy`, which was lifted.
The checks allow the struck node until 30 s after its fault, so the last column was not judged.

| The node | OKs in all | Rebroadcast | Times that it judged itself overloaded | From its OK to the last other node, p99 |
|---|---|---|---|---|
| Is killed three times, and takes clients before it has a peer | 43,828 | 636 | 0 | 2.7 s |
| Comes back from a kill with a downlink of 0.5 MB/s | 49,136 | 644 | 1 | 9.9 s |
| Has a downlink of 1.2 MB/s, which turned out to be enough | 51,220 | 0 | 0 | 0.3 s |
| Has one of 0.85 MB/s | 51,304 | 80 | 2 | 1.2 s |
| Has an uplink of 60 kB/s, two fifths of what its clients send | 48,116 | 2,902 | 1 | **31.2 s** |

## The recorder's own mistakes

- The first recorder remembered what a follower had heard across a wiped folder, so a cursor that skipped the refill would have passed. A stream is now judged folder by folder.
- It noted syncs by inode number, which a real file system gives out again at once. The mark is now on the file.
- Its proxy shared Python's lock with the judging. A restarted node had one peer after 17 s, and five of eleven never refilled their links, which I took for a bug in the dialer.
  With the proxy in a process of its own, the same binary passed, and that node had its links in 0.3 s.
- It compared a node's digest with its listing while `submit` was still adding to it. On such nodes they are now compared only once the load has ended.
- The draft of `scrub` took `not_ready` for an expired transaction as wrong while a node repaired damage, which the API allows. That is now excused from the damage until at most 10 s after it is found.
- The draft of `payees` went on for so long after a wipe that it demanded two OKs which had gone with the folder, 20 ms after they were given. Its wipes now come last.
- It let a damaged node say 404 for what it had accepted, and took any status for a batch that was refused as a whole. A second reading closed both gaps.
