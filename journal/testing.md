# What testing has found, by commit

Each part was tested on real processes by somebody who had not written it. A find counts only if it repeated, and its control passed.
All of it shared one machine of 32 cores, which was often crowded. The kinds are those of [the index](README.md#bugs).

## `9969ad98`: new bugs, beside the 94 cases that were known

| Part | Minutes | Finds | What held |
|---|---|---|---|
| The core | 53 | L48; W107, W124; H57; T57 | 350 kills at random system calls, with torn losses of power. 405 random worlds with bad disks and wipes, but for W124 and T57 |
| Clients and connectors | 35 | W108, W109; N51; H55, H56 | Nine runs of about 20 followers through every kind of fault. Two bridges, with 74,000 payments. 11,000 forged cursors |
| The operator's tools | 38 | W110, W111; T56 | Ten random runs of the runbook's procedures under load. 1,250 reloads. A rolling upgrade, and going back |

## Attacks on the fixes

Many finds came with the fix that was attacked. Each bug's file says whether it did.

| Commit | The fixes of | Minutes | Finds | What held |
|---|---|---|---|---|
| `bce172a7` | The clocks | 27 | L49 to L51; W115 to W117; T58, T59 | 78 random histories of wrong clocks |
| `bce172a7`, `9e831fa2` | Early children, receipts, T51, T53 | 28 | W112 to W114; H58; T61 | Random batches, also beside 0.1.0. H45 to H47, H54 and W102 were only read |
| `9e831fa2` | The store and the operator's tools | 24 | L52 to L54; W118; H59 to H61; T60, T62 | 20 swaps of a folder, 200 kills and stops, and 42 all-clears. L15's salvage was not tried |
| `9e831fa2` | Clients and the bridge | 20 | W119 to W122; T63 to T65 | 13 followers, new and old, skipped nothing |
| `b181b75d` | The repair and the ferry; W112, T57 | 23 | N52 to N55; T67, T69, T70 | 39 heals and catch-ups. T37's rule was not tried |
| `cae24729` | One record for each peer | 23 | W126; T72; real cases of T13 and T55 | 404s up to 7,000 tx/s with 40% of late stamps, also beside earlier releases. Failing reads were not tried |
| `cae24729` | L49 to L54, T62, H61, W118, W123 | 13 | L55, L56; N56; T71 | 19 loaded stops. T60, H59, H60, L50, L51 and W115 to W117 were only read |
| `408cbd72` | L55, L56, W126, N56, T71, W119 to W121, T63 to T65 | 22 | L57, L58; N57; H62, H63; T73 | 20 random histories of putting files back. A bridge with a wrong clock and restarts carried 18,000 payments once each |
| `e54a63ac` | N52 to N55, T52, T61, T67, T69, T70, W114 | 24 | T74 to T76 | |

Those who made the fixes found W106, W123, W125, T66 and T68. L57, L58, H63 and T73 were attacked next.

## `c1d0e577`: new bugs, and attacks on the fixes that were left

| Part | Minutes | Finds | What held |
|---|---|---|---|
| The core | 55 | W127, W128, W140, W143; T79, T80 | About 1,100 random worlds with every kind of fault lost nothing, though many were judged by their summaries alone. Loss of power was not tried |
| Clients and connectors, with 20 minutes on H63 and T73 | 52 | W131, W132, W137, W138; N58 to N61; H64, and H62 far below its limit; T78 | Seven runs of 14 to 19 followers, and seven of two bridges. 43,000 forged requests |
| The operator's tools, with L50, L51, L57, L58, W115 to W117, T60, H59 and H60 | 56 | L60 in two forms, L61; W129, W139, W141, W144; H67 | 40 loaded runs of the runbook, a rolling upgrade at the peak, and 950 kills. L51, W115 to W117, T60, H59 and H60 |

None of the three losses comes without a wrong clock and another fault. The searches and reading also found L59, L62, W130, W133 to W136, W142, W145 to W147, H65, H66 and T81.

| Commit | The fixes of | Minutes | Finds | What held |
|---|---|---|---|---|
| `63661273` | Denials, and the end of a catch-up | 32 | W142, W149 to W152; H69 | W126 to W128, W133, T66, and 170 random worlds. W40, W136, T27 and T47 were only read |
| `63661273` | The store, the operator's tools and the clocks | 32 | L63 to L66, and L59 and W144 in other forms; N63 | L24, W69, W130, W139. Of W129 and H67 only the cases were run |
| `63661273` | Clients and the bridge | 32 | W148, W153, and W137 and N58 in other forms; N62, N64; H68; T82 | 460,000 payments over two bridges, and four runs of followers. Of H62, H65, N59, N60, T78 and W132 only the cases were run |
| `865dcf53` | Caps and `busy` | 31 | T85 to T87 | T40, T75, T76, T80, and receipts |
| `865dcf53` | Full nodes, and later denials | 30 | W158, and W35 in another form; T84, T89 | 140 worlds with a ferry. T68, W141, W143 and W145 to W147 were only read |
| `865dcf53` | The repairs after the first attacks | 31 | L67, and L64 and L65 in other forms; W156, W157, W159, and W131 and W137 in other forms; T88 | 1.5 million OKs through kills, pauses and copies |
| `67f388bf`, `203d670a` | The last changes to readiness and the clocks | 30 | L68, and L61 in another form; W161, W162 | Of W150, W151 and H69 only the cases were run |

## `203d670a`: new bugs, and attacks on the fixes that were left

| Part | Minutes | Finds | What held |
|---|---|---|---|
| The core | 62 | W171, W173; T91, T93 | 666 random worlds of up to 20 nodes lost nothing. W143, W154, N65, N66, T27, T47 and T84 to T88 were only read, or met by those |
| Clients and connectors | 61 | W163, W167 to W170; N68, N69; H73 | 78,000 forged cursors, 18,000 races of `wait=`, followers through every fault, W129, W145 to W147, W157 |
| The operator's tools | 61 | L71 to L76; W164, W166, W172; H71, H74, H75; T92 | 30 loaded runs of the runbook on four file systems, with real losses of power. Rolling upgrades, 190 worlds of clocks, L63, L64. W150, W151, H62, H65 and H69 were only read |

The searches and reading also found L69, L70, W165, H70, H76, H80 and T90.

| Commit | The fixes of | Minutes | Finds | What held |
|---|---|---|---|---|
| `0e407b60` | The clocks and the store | 30 | W174, W175, and W156 and W164 in other forms; H78; T97 | 29 histories of reboots, 383 kills of `adopt`, L71, L72, L74, W166. Of W159, L73, T92 and H71 only the cases were run |
| `0e407b60` | Denials, T55 and T79 | 35 | W40 in another form; H81; T94, T96, and T79 in another form | 26 random worlds, H70. Of W162 and T91 only the cases were run |
| `0e407b60` | Clients and the bridge | 34 | W176, W177, W179, and W167, W169, N60, N68 and N69 in other forms; H77, H79; T95 | W153, W160, W165, N32, N59, N64, H73, T78 |
| `087354a8` | Delivery, and later denials | 28 | W180; T98, T99, and T93 in another form. None came with those fixes | N41, N26, H81, T96. Of T94 only the case was run, W155 met only general faults, N42's attack proved nothing, and T37 was only read |
| `087354a8` | The later fixes of the store, the clocks and the clients | 27 | L77; W178, W181 to W183; H78 and N68 in other forms | 364 random restores, 72 runs with bad sectors, 20 of followers. Of W171 and W176 only the cases were run |

**Not attacked:** L77, W178, and the last two changes for T37. Finds are not falling yet. The new losses each need a file that is copied or moved, a rolling upgrade, or a wrong clock.

## `4adbed13`: new bugs, and attacks on the last fixes

| Part | Minutes | Finds | What held |
|---|---|---|---|
| The core | 54 | W190; T105, T106 | About 300 random worlds of up to 20 nodes with disk faults lost nothing. Rolling restarts at the peak |
| Clients and connectors | 50 | W188, W189, W194; N71 to N74; H83, H84; T104 | Followers through every fault, 1,500 resumptions past expiry, 335,000 payments over bridges, odd HTTP |
| The operator's tools | 51 | W191 to W193, W195 to W197; N70 | 345 random walks of the runbook at one node, and 59 in loaded networks, across three releases, lost nothing |

Reading the code found L78 to L80, a test's rare failure W198, and reading the documents W184 to W187, H82 and T100 to T103.

| Commit | The fixes of | Minutes | Finds | What held |
|---|---|---|---|---|
| `db025e4f` | Clients, the bridge and clocks | 23 | Five that those fixes had caused, in N68 (two), W181, W182 and H83, and all mended or undone. W179, W183 and W194 in other forms | W168, W188, N72, T104. Of H78, W189, N71, N73 and H84 only the cases were run |
| `db025e4f` | The store, T105 and W196 | 28 | W199, W201, W202. W200 and T107, which those fixes had caused | 1,500 injected failures lost nothing. T103, T105, W191, W195. Of W178 and N70 only the cases were run, and L78 was only read |
| `02b1127b` | Denials | 23 | T111, which W180's fix had caused, and T112 | W155, W177, W190, W192. T37's first two changes, on four nodes |
| `a0269a96` | The later fixes | 23 | W202 in another form. T108 and T109, which fixes had caused | W193, W197, W199, W200, T106, T107. Of the second fixes of W181 to W183 and H83 only the cases were run |

The final checks found W203, N75, H85, T110 and T113.

**Not attacked:** T108 to T110, and T37's window and pace. Testing found no loss this time, but `4adbed13` has one that W201's fix ends: root renames a copy over the active segment. Wrong answers are not falling.

## `9cf65797`: the known losses, and questions before a denial

[The fixes were tried on real nodes](decisions/trying-the-last-fixes.md) by someone who wrote none of them, and [every changed test was read](changed-tests.md) by another.
Snapshots, the last three fixes of W155, and the fetching of names came after both. These checks are of `9cf65797`, in the dev profile, on a crowded machine.
The product has changed once since: that commit **failed a long heal of the simulator**, and its rule for crowded slices [was narrowed](bugs/closed/W155-more-worlds-that-fail.md).

| Check | Outcome |
|---|---|
| The record of clients' answers, checked against each promise (seed 481207) | 52 kept, none broken. A7 and R4 were not tested |
| 1,000 fresh worlds of real nodes, from seed 1400000 | 960 passed, 24 had not settled, 14 starved, and **2 failed**, neither by a wrong answer. 1400030 refused digests to the end ([T115](bugs/closed/T115-a-name-stops-digests-until-expiry.md)). In 1400834 a third of the payments took 10 to 17 s, with the machine's load over 100. Four more runs of it passed, as did four of `c1710f9c` |
| W203's world, 960474 | Passed ten times of ten |
| The 47 known cases of `answers/`, `clocks/` and `api/` | 46 kept. W68's cannot be set up, since a node now waits to be told the time, and passes as it is in `audit/cases`. The other 47 were not run |
| `tumult` | No promise broken in eight runs of eight |
| A heal beside one listener's doubt | Only that listener refused, from 5 s after the heal on |
| 19,000 fresh seeds of the oracle | **Four wrong answers** ([W155](bugs/closed/W155-more-worlds-that-fail.md)): three digests and a 404. 12 were late, and in 24 a node stayed unsure after a loss. In two the judge counted one payment twice. 28,000 more, on three earlier commits, had one wrong answer, which is fixed |
| Five million imported, on a disk, with four cores | 25.7 s, and 23.7 s for a second run that sends nothing |

Ordinary life, on 30 nodes for 660 s, with the share of healthy nodes' answers that were 503. The limit is 5%. No run lost an OK that had a copy, or gave an answer that its checker counts as wrong:

| Run | Fresh 404s | Digests | Listings | `/readyz` | Verdict |
|---|---|---|---|---|---|
| `--spend-others 0`, seed 1 | 3.7% | **9.5%** | **10.2%** | 1.5% | **Failed.** One newcomer kept a debt (T33) |
| Seed 2 | 3.3% | **5.6%** | **6.1%** | 1.6% | **Failed.** The same |
| Seed 3 | 1.9% | 2.3% | 2.3% | 0.9% | Passed |
| The defaults, seed 4 | **29.8%** | **37.8%** | **36.9%** | **19.8%** | **Failed.** Not traced. The defaults have wallets inherit stamps, which is not yet cured |

They had one, two, five and four 404s within 10 s of the heal, which the checker excuses. They were not traced. All three seeds had passed [with snapshots for every backlog](decisions/snapshots.md), on an earlier commit.

After that last change, all side by side on one machine:

| Commit | Check | Outcome |
|---|---|---|
| `52e398ba` | `.ci/run`, with the acceptance check | Passed, in 18 min 38 s, on 25 cores with a warm build |
| `52e398ba` | The record of clients' answers (seed 552013) | 51 kept, and **two broken**. D5: a starved node's payments took 20.3 s at p99, as in T4. S4: four early children got their answer late, one after 10.5 s. That was [T116](bugs/closed/T116-an-early-child-is-answered-late.md) |
| `52e398ba` | 200 fresh worlds, from seed 1500000 | 194 passed, 3 had not settled, 3 starved, and none failed |
| `52e398ba` | Ordinary life, `--spend-others 0`, seed 1 | **Failed**: 503 for 3.1% of 404s and 8.3% of digests. The same newcomer kept a debt |

Earlier on the same day:

| Commit | Check | Outcome |
|---|---|---|
| `07c4e500` | The acceptance check | **`seeds_file` failed.** It has a new listener accept while its other seeds are down, which the contract's new rule of time forbids. [One exception](decisions/clock-rules.md) keeps both nearly whole |
| `2dde03e3` | `.ci/run` | **Failed** in clippy |
| `bc61822e` | `.ci/run` | Every test passed. **The README's test network then gave no verdict,** since other work filled the machine |
| `15da9c41` | 200 fresh worlds, from seed 1200000 | 192 passed, 3 had not settled, 3 starved, and **2 refused digests to the end**: 1200009, [since fixed](decisions/digests-and-names.md#names-that-the-flood-does-not-bring), and 1200124 (T115) |
| Several | The audit's trials, not all of them | **`payees`, `doubt`, `netgroups`, `nicked`, `restored` and `disks` each failed** on a refusal or a late digest, most like T113, and `squeezed` on T41. None was traced |

Leads, none traced: a healthy listener refused for 87 s after its peer's pause, with no debt. Oracle seed 915752 gave a wrong digest on some commits and not on later ones, with no fix aimed at it. Seed 110 of `busy` passes with only one of four values that were tried for a burst of names.

## `5c6a10be`: the fixes that were left, one sync, one record and the stream

Tried by someone who wrote none of it, on real nodes, with three shared cores. Builds are from `d7121223` on, and nearly all in the release profile. Each row is one run unless it says otherwise.

| Fix | `c1710f9c` | Now |
|---|---|---|
| W192, where the dialler has a peer with its new settings. Six networks | 7 to 68 s late, and two over 30 s. No 404 | 2 to 6 s |
| N75: a chain under one stamp, which the cap carries in 48 s | 166 s | 56 s |
| N68, by its six cases | One fails, with 180 lines of 400 | All pass |
| T101, by its case | **The bug did not show** in ten runs, nor with Reno, half the rate or shorter queues | Passes all of those but the one below |
| N26: eight outbound peers behind the kernel's shaper at 70 kB/s. One has no other way, and runs only every 1.5 s. Three runs of 600 s | 189, 229 and 253 s behind, and not recovering | It recovers, but **only after 51, 63 and 112 s**. Its story allows 45 at the end |
| The same at 50 kB/s | 11, 19 and 24 s at worst | 11, 16 and **81 s** |
| The same with three prompt peers, on four lines | 9 s at worst, so no bug | 8 s |
| An import's default `ttl`: folders and lone segments of three releases, into a node with a shorter one | | Status 1 for all six, and 0 for folders that have really expired |

**A pool of 0.1.0 that was filled under a `ttl` of 6 h still imports into a node of 2 h with status 0,** and its living payments are called expired. Nothing in it records that `ttl`.

| Trial | Result |
|---|---|
| The cases of a killed import and of a damaged folder | Pass |
| Five million imported, on a disk | 14.1 s, and 8.2 s for a second run |
| Folders of both old releases, one with `.partial` and `.rest` files. Each opened eight times, seven of them after four kills | Whole, parents first, and a ban stays |
| The audit's `upgrade`, on `348bc700` and `5c6a10be` | No promise broken |
| A node is owed a dead peer's backlog. It is upgraded, and 25 starts are killed or lose power. Four networks, two of which began on this release | No 404 and no digest until the peer was back |
| 661 kills and losses of power under clients that wait for each OK, with sectors torn. 597 fell in prepared space, and 132 were followed by damage | None of 564,845 OKs was lost, but for those damaged, which were reported. **One torn write passed for a lost parent:** [T150](bugs/closed/T150-torn-write-passes-for-a-lost-parent.md), since fixed and tried again |
| Four heals of 300,000 mostly chained payments, two with a node of `c1710f9c`. Of 100 kills and losses of power, 35 struck a node that held fewer than that | All whole, parents first, and no 404 |
| 80 fresh worlds, from seed 2100000, on `85141c79` | All passed |
| The record of clients' answers through 13 of the 28 trials: crashes, bad and wiped disks, cuts and expiry (seed 972994) | 50 kept, none broken |
| The README and the runbook's commands on a fresh clone, and `cargo install --git` | All worked. A script stood in for systemd, and `testnet --play` was not tried |

Some failures were the trials' own:

- With a queue of 8 kB, `submit` got half its lines through in four runs, and `c1710f9c` all. With segmentation offload off, both got all, so the shaper was presumably dropping whole offloaded segments.
- The first shaper for N26 missed links that were made again. The first damage looked unreported, since a later loss of power had undone it.
- In another run, on a crowded machine, `upgrade` **broke** "nothing is denied that has had time to arrive". That payment was 0.2 s old when its only holder was wiped. The trial still has this race.

On `1fed92c7` the old folders, `upgrade`, the debts, the killed and damaged imports, one heal and 110 more kills and losses of power were repeated, and passed. So did `upgrade` and two heals on `dda752b4`.
On the former `nicked` **broke** "a node says `not_ready` only for a cause" ([T113](bugs/open/T113-late-to-deny-in-the-audit.md)). And an import straight after the runbook's start of a node found no API yet in three runs of five, and ended with status 1.

### Tests that became weaker

Changes to tests from `9c74ffab` to `e67ec3ea` were read, but for part of the mechanical ones in `48c9100f`. No scenario's limit or seed was loosened.

| Commit | Change | State |
|---|---|---|
| `6bb3088f`, `c66ec63a` | Starved nodes must be `busy` within 2 s only under a threefold surge. The story's three old loads now demand the opposite | By design. Real starved nodes deliver later than before |
| `6bb3088f` | A story of false alarms waits 30 s for its node to fall behind, where it waited 10 | Stands |
| `621f1078` | The story of a peer that has often failed to deliver got a third node, and another origin | Stands, with no reason given |
| `28087f2c` | The case of delivery through a full node between releases is deleted. Its successor demands only that nothing is denied. A liar's junk may now bring duplicates | By design, and in the changelog |
| `9adc5412` | Two stories and a case of settling a debt are now expected to fail (T33), and four stories give their nodes a place | By design: the price of W47 and W98 |
| `98a6a60a` | A catch-up must still be going on only for deaths in its first 8 s | Stands |
| `c60c78a5` | A unit test demanded a last look after falling behind, and now demands none | By design |
| `908652c3` | The oracle calls a payment late only if some node held it 10 s before | Sound: an orphan cannot spread |
| `6bb3088f`, `79d5e54d`, `e2ef158c` | Unit tests went with the throttle, the zones and the strain. Among them are the usual load's return within 11 s, and a starved node's rate of probes | No successor was found for those two |
| `809dbcfe` | A failing limit on the overhead of inherited stamps was dropped | Back as an expected failure (T140) |
| `92f2aafb` | T68's tests passed once they asked only for a 404 | Its digests have an expected failure again |
| `b3996907` | Stories of catching up asked only `/readyz`, which does not stop denials | Undone |

Two new tests are ignored, so CI runs neither: T43's, and that of a connection's moves between threads.

L10, W35, W106, W155, W187 and N26 each have two histories, and an expected failure for each listed form. A test shows that the inputs are the same only for N26 and W35. For the others that is argued, and holds by reading.
For W35, W155, W187 and N26 a refusal would be safe in both histories, so the product has chosen availability there.

## `b69eb904`: the new readiness, the store's look-ups and the uplink's one queue

Tried by someone who wrote none of it, on real nodes, with three shared cores and both profiles. Each trial ran once on each build unless it says otherwise.

The promises at stake: an OK survives every crash, parents come first, and nothing is stored twice. A node denies nothing that a linked peer holds, or that a departed one has shown, and is ready only once it has caught up.
A thin uplink brings `busy` or delivery in 10 s. Old folders open whole, and a network upgrades node by node.

No OK was lost while it had a copy. **The new readiness brought four bugs,** and the usual trials met none of them. Each is fixed, and its case passes on `b69eb904`.

| Bug | How it showed | Found by |
|---|---|---|
| [W261](bugs/closed/W261-slow-holder-among-prompt-peers.md) | Wrong 404s and digests for a slow peer's backlog | Reading, and then ten nodes. The usual trials have at most eight |
| [W262](bugs/closed/W262-ready-once-a-holder-has-died.md) | `/readyz` was 200 with a fifth of a backlog, once its holder had died | Heals of twelve nodes, beside the build before |
| W263 | The status said `caught_up` during a heal, which the bridge goes by | Reading each use of that field |
| H26, again | Beside a full listener, a restart stopped all 404s and digests | Running 139 old cases, most of which CI leaves out |

| Trial | Builds | Result |
|---|---|---|
| The record of clients' answers through 17 trials (seed 2105) | `e5097e9a` | 49 kept, **one broken**: payments took 13.8 s to reach a thin node that its peers were copying. That was 11.3 s on `0fd45181`, and 2.5 s once T183 was fixed |
| The same through 24 (seed 2150) | `4e2b3a4e` | 50 kept, **one broken**: [a thin listener's payments are late](bugs/open/T2-accepted-before-noticing.md#with-one-queue), which they were not before |
| The same through six (seed 2208), on overloaded cores | `b69eb904` | **One broken**: a repeat had no answer for 7 s, during a one-way cut, and then a clean stop closed its connection. Not traced |
| A storm among eleven nodes | `e5097e9a` | None broken |
| Four nodes, parted for 90 s at 7,000 tx/s | `4e2b3a4e` | Healed in 4.2 s, and none broken |
| Five heals of twelve nodes over thin lines, with kills, restarts or pauses | `0fd45181`, W261's fix | No 404 or short digest after the first 3 s. Two were late for their thin lines, on both builds |
| The one in which a side dies, again | `4e2b3a4e`, `b69eb904` | No denial after 3 s. On the latter, two of six nodes were **mostly ready without the backlog**. That looks like W187, and was not traced |
| 36 fresh worlds, from seed 2200000 | W261's fix | 34 passed, and two had not settled |
| The audit's `upgrade` | `8751b974`, `4e2b3a4e`, `b69eb904` | None broken. A first run on the last **did not end in time**, beside over a dozen other trials |
| `absentee` and `trickle`; `payees` | `8751b974`; `4e2b3a4e` | **`payees` broke** "a node says `not_ready` only for a cause", as in T113 |
| Debts saved by `c1710f9c` and `0fd45181`, through an upgrade and 25 interrupted starts | `e5097e9a`, `4e2b3a4e` | No 404 and no digest until the debtor was back, in eight networks |
| Folders of those and of `4d7d72a`, one with `.partial` and `.rest` files | The same | Whole, parents first |
| 115 kills and losses of power, under clients that wait for each OK | `8751b974`, `4e2b3a4e` | None of 83,769 OKs lost, but for those damaged, which were reported |
| 1.5 million payments of mixed sizes and stamps, with 510,000 repeats and ten kills | The same | None lost or stored twice, and every repeat that was answered was accepted |
| Ten heals of 300,000 mostly chained payments, each with 25 kills or losses of power | W261's fix, `4e2b3a4e` | Whole, and no 404. Two logged an error: where that was read, `state` was damaged and its second copy served |
| W260: 54 imports of folders, pools and single segments of three releases | `e5097e9a`, `4e2b3a4e` | Each status was right. `0fd45181` exits with 0 in five where living payments are left behind |
| The README's nodes and test network, and the runbook's commands, from a fresh clone with built programs | `4e2b3a4e` | They work. A script stood in for systemd. An import in the instant after a start found no API in two runs of four, and exited with 1 |

Of the 139 cases, 131 passed and three failed as expected. Beside H26, H6's failed once on a crowded machine, and passed on `8751b974`. T79's is marginal: it failed in two runs of seven, and in one of six on `0fd45181`.
Those of W80 and W181 could not be set up, on `0fd45181` either, and are mended.

The store's changes, the table of messages, and the fixes of T181 and T182 were read, and nothing was found.

### Changes to tests

All from `0fd45181` to `b69eb904` were read, the deleted and some mechanical unit tests only by name.

| Commit | Change | State |
|---|---|---|
| `b69eb904` | A limit of 20 B among wrong clocks, which turned on the phase of batches, became two limits | As strict on the repair. **The total may now be 21.9 B** |
| `47106c42` | A story's set-up got a second more to find its line thin. Another stopped judging a returned holder's payments by readiness | The first is undone, and the second now forbids denials |
| `47106c42` | Four stories of being unready for late arrivals became one, which forbids only denials | As strict as the contract |
| `47106c42` | Fifteen unit tests went with the old readiness, and a lower bound on a wait fell by 0.4 s | Stands |
| `8751b974` | A catch-up must still be going on for deaths in its first 7 s, not 8 | Sound: a precondition, and a seed was added |
| `cc4d194d`, `e5097e9a` | Two expected failures try more cuts or seeds | Sound |

## Checks

| Commit | Check | Outcome |
|---|---|---|
| `cae24729` | `cargo test`, as far as the simulator's | **Three stories failed.** `b4b030e3` and `2b8069e8` mended them |
| `e54a63ac` | `.ci/run` | Passed, in 17 minutes |
| `e54a63ac` | The 94 known cases, as they were handed in | 93 kept. W99's needs the ledger's new `--sponsored`, and passes with that in `audit/cases` |
| `e54a63ac` | A record of clients' answers through 28 trials, checked against each promise (seed 636411) | 53 kept, none broken. A7 was not tested |
| `e54a63ac` | 300 random worlds of real nodes, from seed 272312 | 291 passed, 8 with a cap or a small pool had not settled, and **272313 failed** (see the leads). Of four named worlds, three passed and `capped_listener` had not settled |
| `408cbd72` | The 94 known cases | 92 kept, W99 as above, and T54's could not be set up, since its kill missed its moment |
| `408cbd72` | The stories | **`an_even_split_heals_with_each_body_sent_once` failed**, by N57 |
| `408cbd72` | `fleet-partition.toml`, 80 real nodes on 16 cores | **Failed** (T37): healed in 37.0 s, where 0.1.0 took 24.8. One run each, with other cores in use |
| `408cbd72` | 150 real nodes that start among wrong clocks | **Failed** (T55): 22 s at p99, and 60% `busy` |
| `48525f6c` | `.ci/run` | **Failed** in two long heals of the simulator, by W126's fix. Narrowed, it still failed one, and was undone |
| `48525f6c` | The 94 known cases | As on `408cbd72` |
| `48525f6c` | The record of clients' answers (seed 690593) | 52 kept, and **D5 broken** at one starved node (T4) |
| About `1f410fcc` | The audit's `restored` | **Broke** "a node says `not_ready` only for a cause", on crowded cores. Not traced, and not run again |
| `48525f6c` | 300 random worlds | 289 passed, 8 had not settled, 2 were starved, and **380182 failed** (H66) |
| `c1d0e577` | `.ci/run` | Passed |
| Up to `b4b030e3` | The search `true_time` | One of 23,000 seeds failed, by a fault of its judge. On `9969ad98` it finds L37, L39, L40 and L45, but was not seen to find L38, L41 or L42 |
| Up to `2b8069e8` | The search of small worlds | Seven known seeds fail (W125, T33). Of some hundred fresh ones, 153, 323 and 100983 were late past a full node, and 100152 never came to deny again |
| `0b831476` | 80 real nodes on a quiet machine, in turn with 0.1.0 | **Failed** (T37): 41.4 s. 0.1.0 took 36.4 s, on memory that had not been used yet |
| `ffa4a676` | The same, with a trace in the build | **Collapsed** (T37): not healed after 48 s, and 28% `busy`. [Four variants](bugs/open/T37-long-heal-collapses.md#on-a-quiet-machine) |
| `a21c845d` | The same, twice | **Failed** (T37): 32.7 and 38.0 s, with no `busy` |
| `a21c845d` | 150 real nodes that start among wrong clocks, on a quiet machine | Passed: 1.6 s at p99, and no `busy`. Listeners had 29.6 B of overhead with 32 links, and 23.3 with 8 |
| `5c0034d7` | `true_time`, 10,000 fresh seeds | **Two failed:** 315066 is L62, and 316739 was a fault of the judge. With L61's fix taken out, 5,000 seeds did not find that bug |
| `a21c845d` | `true_time`, 20,000 fresh seeds | Passed |
| `458e4d21` | `.ci/run` | **Failed**, by two links in the documentation |
| `865dcf53` | `.ci/run`, on crowded cores | **Failed** in one story of late stamps, which `34e2db63` mended |
| `865dcf53` | The 94 known cases | 92 kept, W99 as above, and **W85 failed** (N66) |
| Several | The search of small worlds, about 26,000 fresh seeds in all, on changing builds | About one in 600 fails, and one in 2,000 answers wrongly (W155). Of 4,000 of the wider kind, 11 answered wrongly (mostly W40) |
| Several | The audit's `crammed` and `disks`, once each | **Both failed**, by a needless 503 of 12 s and a digest after 3.7 s. Not traced. `full_disks_share_a_slice` cannot be set up |
| `203d670a` | `.ci/run` | Passed, in 17 minutes |
| `203d670a` | The record of clients' answers (seed 831541642) | 52 kept, none broken, A7 and R4 not tested. **`storm` did not finish**, since the recorder cannot cope with the store's hard links. A mended copy kept all |
| `203d670a` | The 94 known cases | 92 kept, W99 as above, and **L45 failed**, as in 6 of 16 more runs. With the timeouts of its stand-in for a fast clock corrected, none of 16 did. The node had hidden living payments, which was not traced |
| `203d670a` | The two crowds, one run each | **Both failed:** T55 with 44 s at p99 and 66% `busy`, and T37 with 46.9 s |
| `203d670a` | 300 random worlds, from seed 741200 | 294 passed, 6 had not settled, none failed |
| `de78f2c9` | `.ci/run`, twice | Passed once, and **failed** once, in the random trial of arbitrary messages (H70) |
| `f3b53b3a` | That trial 473 times more, and the other property tests 38 to 1,369 times | Passed |
| `de78f2c9`, `a3755254` | The crowd of T55, three seeds each, in turn | **The first collapsed on one seed**, with 24 s at p99. The second passed all, with 1.7 to 2.2 s. `865dcf53` had passed twice |
| `16d4aec7`, `02404143` | `.ci/run`, on crowded cores | **Both failed**, in one long heal of the simulator: an expected failure that passed, and then 30,835 sketches. `267740fb` mended that |
| `02404143` | The two crowds | T55 passed. **T37 collapsed twice:** not healed after 48 s, with 17 and 23% `busy` |
| `087354a8` | The crowd of T37, as it is and with four sets of new rules switched off | **All five collapsed**, the unchanged one least. A profile then showed a search that `80694903` made cheaper |
| Several | The search of small worlds, 7,000 fresh seeds and more | **Four answered wrongly** (W155), and three left stamps unproven |
| Up to `1a9aaf51` | `true_time` | 20,000 fresh seeds of reboots passed, and 2,500 of the general kind |
| Several | The audit's `crammed`, ten times | **Six failed**, by T33 and T41 |
| Several | The cases, on drafts | **Failed:** T75 three times, and T93. On later code `submit_whole_floods_a_thin_line` **failed once in three**, by one line of 200, which is not traced |
| `4adbed13` | The record of clients' answers (seed 800857) | 52 kept, A7 not tested, and **D5 broken** at one starved node: 19.4 s (T4) |
| `4adbed13` | The 94 known cases | 92 kept, three of them only when started again from the right folder. W99 as above, and **T54's could not be set up**, twice |
| `4adbed13` | 300 random worlds, from seed 852000 | 291 passed, 8 had not settled, 1 was starved, none failed |
| `4adbed13` | The two crowds, one run each | T55 passed, with 1.8 s. **T37 failed**, with 47.8 s and 9% `busy`, where `de78f2c9` took 30.9 s on the same machine |
| `4adbed13`, `8d98c759` | `.ci/run` | Passed |
| `db025e4f` | `.ci/run`, on a crowded machine | All tests passed. **Its test network was overloaded**, so it ended with 2 |
| Between | 11,500 fresh small worlds | **Four denied wrongly** (W155). 21 stayed unsure after a loss, and 8 were late. All those fail on `4adbed13` too |
| Between | The store's search of faults, on about 2,000 fresh seeds | **Two failed.** 781757 is a gap in its model. **770094, a denial, is unexplained**, and did not repeat in 1,300 runs |
| Between | The crowd of T37, 14 runs of eight builds | [Six did not heal](bugs/open/T37-long-heal-collapses.md), among them `de78f2c9` twice. None of those had the flood's window held open |
| `02b1127b` | T105's case | **Failed**, after three passes on its own branch. T105 is open again |
| `d50f6144` | `.ci/run` | Passed. Its code is that of `a0269a96` |
| `a0269a96` | The promises, on seeds 967961, 590918 and 806356, by a checker who wrote no code | 53 kept on the first and the last. **On 590918 two broke:** D5 (T4, 18.0 s), and S5 (T110, since fixed) |
| `a0269a96` | The 94 known cases, and the contract's 50 checks | 93 kept, and W99 as above. All 50 passed |
| `a0269a96` | 900 random worlds, from seed 960000 | 859 passed, 7 had not settled, 32 were starved. **Two failed:** W203 and N75 |
| `a0269a96` | All 48 trials of `audit/run`, on a crowded machine | Nothing was lost or denied. **13 failed:** `tumult` (H85), `doubt`, `discovery`, `netgroups`, `nicked` and `payees` (T113), `pairs` and `steps` (T13), `retired` (T105), `wiped` (W187, or T44 again), `upgrade` (H80), `disks` (T11), and `squeezed` in its set-up. All but H85 and T113 are ascribed by their looks |
| `a0269a96` | All 438 of `audit/cases`, 16 at once on a crowded machine | 416 passed, and 18 failed as expected. **H8's failed**, with 22% of a core where 20 are allowed, and so it does on `4adbed13`. **One each of T26 and T93 failed**, which are open. T4's could not be set up |
| `a0269a96` | `peak.toml`, and the two crowds | Growth was -1% at listeners and -13% at nodes that only dial. T55 passed, with 1.6 s. **T37 passed once, with 24.9 s, and failed once, with 40.5 s** |
| `788cc7cf` | `.ci/run`, with the contract's checks | Passed, in 19 minutes on 26 shared cores |
| `788cc7cf` | The record of clients' answers (seed 731904), begun beside other work | 49 kept, and **four broken.** A9 and F4 in `storm` (T181). D5 took 20.9 and 23.4 s (T4). D4 took 21.6 s in `wiped-slow` (T183). All have since been worked on |
| `788cc7cf` | 200 random worlds, from seed 2200000 | 195 passed, 4 had not settled, and **2200197 failed**: after two nodes came back with old disks, a third refused digests for payments that no longer existed (T182, since fixed) |
| `788cc7cf` | The ordinary life of 30 nodes, seed 31 | No OK was missing. **It failed:** p99 was 27.7 s, and healthy nodes refused 10% of fresh 404s and 35% of digests |
| `788cc7cf` | Busy wallets that inherit one stamp, on real nodes | Passed, with 23 B and no refusal |
| `788cc7cf` | The three ignored tests that are no searches | T43's failed as expected, and that of a connection's moves passed. **`bereaved::at_whatever_moment_she_dies` failed** on seed 8, with a needless refusal as in T33. Its later seeds did not run |
| `21361de8`, `b69eb904` | `.ci/run` | **Seven tests failed, and then one** (the siege by tricklers). The first was `14aef5ac` before a rebase |
| `b69eb904` | The record of clients' answers (seed 917403), on overloaded cores | 52 kept, and **A9 broken** once: a 503 for a listed payment, just after a start with the folder removed |
| `b69eb904` | The ordinary life of 30 nodes, seed 41, on shared cores | No OK was missing, and p99 was 7.0 s. **It failed:** healthy nodes refused 8% of fresh 404s and 22% of digests |
| `f74e03bb` | All tests | Passed |
| `f74e03bb` | The record of clients' answers (seed 660281), on overloaded cores | 51 kept, and **A9 broken** once in `spoilt-folders`: a 503 for a listed payment. Not traced |
| `f74e03bb` | 200 random worlds, from seed 2400000, on overloaded cores | 174 passed, 22 were starved, 2 had not settled, and **2400024 and 2400035 failed** as slow. Not traced |

Only CI, and the cases and trials that they concern, have been run since the fixes of T108 to T110. Not run at all: 20,000 small worlds on one commit.

## Costs

`peak.toml` on 60 real nodes, two runs each, in turn:

| | Overhead, B | p99, s | CPU, µs | Memory, MB |
|---|---|---|---|---|
| `9969ad98` | 4.9, 4.6 | 1.07, 1.05 | 8.2, 10.0 | 48, 47 |
| `408cbd72` | 4.7, 4.9 | 0.94, 0.97 | 8.2, 9.4 | 45, 46 |

What the fixes cost is availability. One wrong clock can stop a network of two or three (T13, T59), and expiry waits for wrong peers (W106). One liar of two, or a stranger at a seed, stops 404s (T68, T72).
A node refuses 404s while all its outbound peers catch up, and for 3 to 18 s after a restart. A heal with chains can make it `busy` (T75). A stopping node relays nothing more.
Feature 2,048, `diallers.txt`, the pool's label, the form of `expiry` and the bookmarks in cursors are new.

Since `c1d0e577`, and not measured again in time or bytes: a stop beside a large pool gets no all-clear (T77). One outbound liar can stop old 404s (T68). A listener waits up to 11.5 s for a dialler, and a first OK for four syncs.
Late payments leave a bridge 15 s later, and it wants a second legacy link. A ferry's loads grow to 4 MiB. Place lets a peer know a dialler again without its `secret`. Features 4,096 to 16,384 and `from=now-MS` are new.

Since `de78f2c9`: **a long heal on crowded processors takes half as long again** (T37). A node refuses 404s for up to 30 s beside a slow outbound peer. A listener waits 18 s for its diallers after an upgrade, unless an outbound peer vouches. A start syncs every segment, and a stop beside `9969ad98` warns.
A node that only dials may flood on. A capped node with chains refused 14% after a cut, where it had refused none, and strangers can leave its clients a fiftieth of the line. Followers repeat more after a cut, and at earlier releases.
`diallers.txt` and `expiry` have new fields. Nothing is new on the wire.

The whole round, on Kestrel's rig: 120 nodes at the peak, one run each, in turn. Each cell has `9969ad98` and then `a0269a96`. All six passed.

| | Overhead, B | p99, s | CPU, µs | Mean memory, MiB |
|---|---|---|---|---|
| 8 links | 4.84, 5.00 | 0.95, 0.93 | 6.3, 6.8 | 40.5, 41.3 |
| 32 links | 5.16, 5.47 | 1.19, 1.13 | 6.9, 7.4 | 41.5, 42.7 |
| With `--crash-every 2 --pause-every 3` | 11.0, 7.4 | 2.25, 2.32 | 12.4, 10.2 | 43.7, 44.1 |

With those faults, the time to an OK at p99 was 7.9 and 13.7 s. That was not traced.

Since `4adbed13`: a listener that comes from 0.1.0 waits 33 s for its diallers. A dialler's backlog, or a stranger's 84 payments a second, stops a listener's 404s (T111), and so does a peer's stop, for up to 10 s.
Followers can warn in vain (T82), a listing takes one more request, and the bridge holds more payments back for 15 s. A node takes up to 5 MB more, and each segment two more empty files. Nothing is new on the wire.

Since `c1710f9c`, on Kestrel's rig: 120 nodes at the peak, with 32 links and nobody asking, three runs each, in turn. All six passed.

| | Overhead, B | p99, s | CPU, µs | Mean memory, MiB |
|---|---|---|---|---|
| `c1710f9c` | 4.85, 5.12, 5.10 | 1.09, 1.09, 1.02 | 10.8, 8.0, 7.3 | 42.5, 42.6, 42.3 |
| `9cf65797` | 4.94, 4.89, 5.12 | 1.13, 1.06, 1.07 | 7.6, 7.8, 8.6 | 43.7, 43.5, 44.6 |

Without their test files, the crates have grown from 61,202 lines to 64,390. The protocol went from 29,596 to 33,654, since questions, names and snapshots stand beside the old proof, and the store from 10,837 to 8,939.

## Leads

- A listing can give a payment twice just after a return from an earlier release. `adopt` does not end while reads fail, and a `pool/draft` of root's stops a start.
- `wallet.html` once stuck to a cut-off node behind a balancer. An empty `Last-Event-ID` gets 400. A node whose room for orphans is full gains only 2,000 a second. Two walks left an empty file in quarantine after killed starts.
- Mixed releases behind thin lines denied for 12 s in one world. A failed read of a segment's index at a start gave 404s for some seconds, which [was looked for and not found again](decisions/only-the-node-writes.md#the-leads).
- A data folder that is swapped under a running node has its small files unsynced, and a compaction within 5 s of a rename may overwrite a sound backup: [both are closed](decisions/only-the-node-writes.md#the-leads). A follower that moves within 12 s may miss `overdue`.
- A stale `debts.mark` after two passes of `rsync`, SIGHUP during a start, and a cursor after a restore under 0.1.0, all by reading. A wiped dialler with `--proxy` left all nodes refusing digests.
- With a capped dialler, chains and a cut, all sound nodes refused 404s for a whole run.
- Two full nodes in a row fall behind at 600 a second if half the stamps are late. A hostile first hop keeps its turn while a cap binds. A segment that is sealed during a slow `mv` gets no spare.
- World 272313: one 404 from a node that was frozen with its clocks three times in a row, and awake for only milliseconds in between. It passed twice more, here and on `9969ad98`.
- A peer that refuses and then dies leaves no debt. The judge of `true_time` excuses a denial while orphans wait.
- Over 64 MiB that come while a reading of older segments stands may never be read back before a promise.
- After a halt, a dead link still votes for up to 10 s.
- A lone node with a full pool once stayed `busy` for longer than a lifetime. A full node with 32 peers may outgrow its 64 debts.
- `ledger.py --sponsored` crashes on books that already hold a doubled payment, and once warned falsely of expiry.
- A backup of an earlier release that is restored after `adopt` runs under the other settings. `adopt` refuses a longer `ttl` while expired records are on the disk.
- The simulators and stories do not pass what they send through `Omissions`. Upgrading does not replace 0.1.0's systemd unit.

## `6eadfde7`: the last checks

| Check | Result |
|---|---|
| The record of clients' answers, seed 106455 | All 53 kept. Two further seeds are not recorded here |
| The first 610 fresh worlds | None failed. The rest of 1,000 are not recorded here |
| Ordinary life, seed 51 | **Failed:** 7.2% of digests and 6.2% of listings refused. No OK was missing |
| Seed 52, with `--spend-others 0` | **Failed:** 10.4% and 9.2%. Eight OKs went with their only holder, and no other was missing |
| All cases, on `fc53bb51` | 388 passed, and **N1, T26 and T93 failed.** N1 is a regression: 40 to 50 s, where `c1710f9c` takes under 30 |
| The audit, on `fc53bb51` | 40 of 49 were clean. **The rest had needless refusals or warnings, or failed in their set-up** |

## `16d6c9c3`: new bugs, and the fixes of losses, wrong answers, holes and hangs

Nearly all of this ran on one machine of 32 cores, at a load of 40 to 275. A verdict on time is weak there.

| Part | Found | Found nothing, or was not tried |
|---|---|---|
| The core, by a record against the 129 promises | 12 bugs, and no loss. 14 promises broken, 63 kept, many by one narrow check | 52 promises were not tested. 119,664 OKs under 46 faults and 2 to 5% packet loss, and 41 followers amid 111 faults, showed nothing |
| Clients and connectors | 13, six of them in the bridge | Followers of three languages behind TLS, amid faults. The sponsor was only read |
| The operator's tools | 23, two of them losses | 1,500 reloads under load, 4,200 traces, 31,000 mutated messages. Not systemd or alerts |
| The first fixes of keeping, for 16 minutes | 9, of which 5 came from the fixes | 4,400 kills before `verify` and `import`; folders of three releases; mixed releases with 83,776 OKs |
| Their second fixes | 5, of which 3 came from them | Six random runs with full disks, damage, kills and pauses |
| The fixes of absences | 5 lasting refusals, all from the fixes, and no wrong answer | Three records of 15 nodes, one upgraded node by node from `16d6c9c3`. In one, 82 to 100% of absences were refused during 70 s of overlapping faults |
| The fixes of the clients | 7, of which 6 came from them | **The fixes of the API, peering, the bridge and TypeScript were partly read, and not attacked.** Nor were the fixes of the last three rows' finds |

### The API and peering

| Check | Result |
|---|---|
| 17 new or changed tests, without their fixes | All fail. The unit tests of T191, T206, T211, N99 and the lookups' bound were not run so |
| The nine cases of the API, and the table of routes through nginx | All pass |
| The node's tests, first run | 200 of 202. Two hung for want of an admin token (H96) |
| 154 tests of peering, first run | One failed, by the first rule for T208 |
| The 18 cases of the operator's tools | 16 pass. H111 and T213 fail, and are open |
| The audit's `absentee`, no longer excused under W48 | No promise broken, in one run |
| Five older cases, made stricter | All pass |

### Import and the store

| Check | Result |
|---|---|
| The 16 cases of import and the store, and 19 older ones near them | All pass |
| `runbook_as_written`, from this release, `16d6c9c3` and `c1710f9c` | All three pass |
| `import_search` on `16d6c9c3`, two earlier kinds of read fault, over 300 seeds | Found T204, but not L87 |
| `import_search` on `16d6c9c3`, seeds 0–159 | 10 fail; seed 147 with status 0 and a loss |
| `import_search`, first form, seeds 0–119, fixed code | No find |
| Trial `c017696f` for T200 | Failed 4 of 4 |
| `import_search`, seeds 10000–10239, fixed code | No find; 119 gave status 0. The 2,000 seeds were not run |
| 16 new tests of the store, on the store of `16d6c9c3` | All fail there, and pass now. The new unit tests of export, the scrub and `state`, and the runbook's, were not run on the old code |
| T202 with its bound lifted | The check ends, in 150 MB for one million; not kept |
| Suites of `store`, `node` and `tidewire` | Pass. Earlier runs caught 10 failures of old tests, all mended in the code |
| The tests and cases of T240 and L97 | Fail without their fixes, and pass with them. The form of T240 with two full nodes was not tried |
| The attack on these fixes | Two regressions (T225, T226) and one gap (L96), now fixed; T227 is open |

### Clocks and syncs

| Check | Result |
|---|---|
| 101 cases with wrong clocks, reboots or `relayed`, after the fixes of L10, L85, W106, W265 and W266 | 98 passed. L10's lone node and T186, not yet fixed, failed, and T82 as expected |
| 93 such cases after the fixes of T186 and W267 | 92 passed, and L10's lone node failed |
| 30 cases of followers and `relayed` after W309 to W312 and the fix for orphans | 28 passed, and T82 failed as expected. `outbox_omits_what_was_not_relayed` failed once, and passed 8 of 8 after the fix of T218, which is not proven to be its cause |
| Conformance, after the fixes of the clock | 50 of 50 |
| 17 new tests, with their fixes switched off | All fail |
| The story `tumult`, seeds 1 to 24, with clocks 1 h and 3 h out | 4 of 48 failed without the fix of T186, and 1 with it (seed 1, which CI runs). All four that were traced had a debt whose 30 s were dated by a clock that was ahead |
| A story of four wiped nodes, whose holder lies behind a node that is 8 h behind | Their status is complete after 20 s without its payments, before and after the fix of T186. Not traced. The story checks only the first 15 s of that form |
| `a_node_that_starts_hours_ahead_relays_...` | Failed in one of four runs (T218) |
| The whole suites of protocol, store, node and tidewire, before the last fixes | 1,895 of 1,896. `tumult` passes since the fix of T198 |
| After the fixes of N106, T229 and T230: 690 tests of node and clocks, and 27 cases | All tests and 25 cases passed. L10's lone node and W265 failed, as expected |
| Not run | The other audit cases, the simulator's and the lab's tests, and any measurement of `until=relayed` on a real disk |

### Questions

| Check | Result |
|---|---|
| Protocol's tests, first form of the rule | 9 of 1,012 failed. Six are changed above, one is T228, and two showed needless refusals that were fixed |
| Stories of questions, three later forms | Three more designs failed; see the decision |
| The new stories on the code before each fix | All fail. Two passed at first, and were sharpened |
| `conformance.py`, just before the first landing | 50 of 50 |
| `.ci/readme`, with `tidewire-lab testnet`, after it | Passed |
| Node, command, oracle and hostile tests; simulator and heavy stories | 640 of 640; 249 of 249 |
| The 15 cases, first form of the rule | 15 kept |
| Recorded networks 71 (`sites`) and 72 (`sparse old thin`) | No wrong absence beside a linked or reachable holder. 40% and 48% of digests refused. In 72 a node was twice ready without a payment that most outbound peers held (RY3, not traced) |
| All 20 cases, on top of the changes to evidence | 20 kept |
| Node and protocol tests then, without the heavy stories | 1,379 of 1,381. `tumult` and `versions` failed, and passed with later fixes of evidence |
| The replaced `only_outbound_peer_falls_silent` | Failed with a limit of 11 s, on `16d6c9c3` too; passes with 14 s |
| `audit/misses.py fresh latency frozen` | 600 of 600 served; a 404 takes 18 ms. `frozen` failed: 5 of 550 got 503 as the peer came back. Fixed, then 550 of 550 |
| `conformance.py` again, before that fix; stories of answers after it | 50 of 50; 385 of 385 |
| Not run | `.ci/readme`, the simulator and the heavy stories after the first landing's runs; real peers of `16d6c9c3`; the older cases of `audit/cases`; the cases' `--control` |
| Stories of answers and links, once late peers were no longer dropped | 347 of 347, counting those that are expected to fail |

### Evidence and readiness

| Check | Result |
|---|---|
| The nine cases of W293 to W297, W155, W187 and H35, on the first build with the fixes | All kept |
| Five new stories in `evidence.rs` on `16d6c9c3` | All fail; the control passes |
| `conformance.py`, on that first build | 50 of 50 |
| `tumult`, seeds 1 to 24: before, without timers, with the first callbacks | 1, 10 and 1 end with a node refusing |
| Tests of protocol, node, tidewire, client, bridge and payments, midway | 1,696 of 1,720. 22 demanded the old answers; two were regressions (siege, rolling upgrade), since fixed |
| `audit/cases/run --quick`, midway | 51 passed; lone_listener_sends_every_dialler_a_copy failed at a load of 86. Run once more by itself, it passed in 33 s (34 s before the change) |
| `ordinary_life.py --rate 300`, before: seeds 1, 2, 3 | Digests refused 1.9%, 3.5%, 2.3%; 3, 1 and 13 404s for older OKs within 10 s of a heal |
| The same after, seed 1 (first form of the callbacks) | 2.8%; no wrong 404 |
| The eleven cases, `conformance.py` and `tidewire-lab testnet`, on `fb122ab3` | Nine kept, T33 and T197 fail; 50 of 50; pass |
| 859 stories, on `1a027c02` | 858 pass; `an_even_split_heals_with_each_body_sent_once` had one duplicate |
| The simulator's heals, on `500e8c96` and `fb122ab3` | The restarted sole holder failed (10.06 s of 10), then the eighth of a core (30.00 s of 30). Each passed once visits were kept out of heals. Both are marginal |
| Nine simulated heals and 41 stories, the even split among them, on the last change | All pass |

### Clients

| Check | Result |
|---|---|
| The 25 cases of these bugs | Passed |
| 79 cases that use a client, on an early build | 77 passed. T82 failed as expected, and W267, which was not fixed then |
| 39 such cases, after the last change | 39 passed |
| `clients/tests/run`, with the table and `through_faults.py`, on four cores | Passed, in 128 and 138 s |
| The table of faults, first run | 1 of 9 rows failed, which is W319 |
| The table, with new clients and nodes of `16d6c9c3` | 10 of 10 passed |
| The table, and seeds 1 to 24, on `16d6c9c3` | 7 of 9 and 22 of 24 failed |
| Seeds 1 to 40 (before the step `long_chain` was added) and 101 to 220 | 160 passed, before the last changes to followers and threads |
| Tests of `tidewire-client` and `tidewire` | 141 passed, and last 152. Between those, `a_backup_that_is_restored_takes_the_place_of_nothing` failed once with empty output, at a load of 90. The cause was not found. The passing run had a newer runbook |
| `.ci/browser/run` | 14 passed |
| Five new scripted tests, the new browser test, `reading.py` and W316's case, on the old clients | Each failed |

### Clients, after the attack on their fixes

| Check | Result |
|---|---|
| W323's case | Failed before the fix, with 2 transactions at each of 3 nodes, while its control passed. Passed after |
| The test programs `scripts`, `clients` and `node`, with W323's fix | 322 of 323 passed. The new test of `not_stored` wrongly expected a 404 from a listener that never had a peer. It passed with a lone node |
| 21 cases of `submit`, with W323's fix | 21 passed |
| `clients/tests/requests_in_parts.py` | 4 of 4 passed. With the shrinking and the waits taken out of both packages, 4 of 4 failed |
| W323's scripted test, on the client before the fix | Failed, as it should |
| The cases of W324, H114, T233, T234, T235, and python_rejects_what_another_process_has_sent | Each failed before the fixes, and passed after. T233's also passed on Python 3.12.1 and 3.13.0, before H114's fix |
| python_outbox_lacks_what_was_accepted_before_a_kill | Failed in 4 of 6 runs before the fix, since it races with the node's answer. Passed twice after |
| W325's case | Failed, as expected |
| `clients/tests/run`, with the last Python code | Passed |
| The test programs `scripts` and `clients`, with all fixes | 116 passed |

### The bridge

| Check | Result |
|---|---|
| The tests of the bridge and payments crates | 85 of 85. The first run failed one old test; see the changed tests |
| Nine new tests, without their fixes | Eight fail on the old code. The test of the wait passes there, and fails with the wait removed |
| All 37 cases of bridges | 36 pass, and W300 fails as expected. An earlier form failed `bridge_hangs_on_a_half_open_link`, and was changed |
| A backlog of 900,000 at the edge of expiry | The first form carried at most 634. Now all cross in 40 s |
| A bridge of `16d6c9c3` and a new one, started together in either order | None of 240 doubled or missing, one run each |
| The audit's trial `bridged` | 2,382 payments crossed as 2,382 transactions, but the trial fails its own check "a parent was really lost". It does so on `16d6c9c3` too. Not diagnosed; probably the bridge restores the same bytes |

### The older cases, and refusals that the fixes brought

| Check | Result |
|---|---|
| All audit cases, on a build from before the last fixes, on a crowded machine | 484 passed, 27 failed, 8 as expected |
| Those 27 | 1 regression (T99), fixed. 10 set-ups adapted, and pass. 7 are listed as open, and were not rerun. 4 pass with later fixes (W267, T196, T206, T186). T54, T61, T111 and T93 passed one rerun on a quieter machine, not traced; T93 also failed on `16d6c9c3`. `strangers_splits_take_a_core` (T26) still fails, with 0.85 of a core against 0.66 on `16d6c9c3` (limit 0.5) |
| The stories of T99, T231, T232 and T237, with their fixes switched off | All fail |
| Their cases, and eight older cases of denials beside full or doubtful peers | All pass |
| Protocol's stories, hostile and arbitrary tests after the first three fixes | 978 of 979; `an_even_split_...` was failing before them |
| The same with unit tests, after T237 | 1,217 of 1,217 |
| The simulator's tests and `true_time`, with all four fixes | 88 of 88 |
| Not run | Node's tests, conformance, forwarded proofs beside real nodes of `16d6c9c3` |

### Leaving through a full peer

| Check | Result |
|---|---|
| All stories, on four drafts of the pacer | 17, 3, 2 and 1 failed |
| The whole protocol suite and all 70 simulated scenarios, just before the last rebase | Passed |
| All stories, after it | 985 passed |
| All simulated scenarios, on the draft that paced for links too | 3 of 70 failed, all heals with few holders. That part was taken back |
| The six fixed cases, and N103's with `--first-hops 0` and with the cap on the full node, before history's turn was confined to circuits | Passed. N103's p99: 7.3, 11.6 and 11.6 s |
| The cases of N26 and T222, on drafts | Failed, but T222's passed on one that refused three quarters |
| T224's case; the search for `busy` on fresh seeds; the new stories on the old code | Not run |

### Whole runs

| Check | Result |
|---|---|
| `.ci/run` on `26ae889e`, beside other work, 18 minutes | **Failed:** four tests and one case. Two heals were tipped over by visits; a follower's start was rounded a millisecond too far; a test of the bridge and H85's case no longer fitted the stricter answers |
| `.ci/run` on `0269079c`, ended after its tests and cases | **Failed:** one test of 2,300. A test of the bridge read a segment, and opened it again just after the node had renamed it. It now tries until the node has found the damage |
| `.ci/run` on `e01ade2e`, ended after its tests and cases | All 2,315 tests passed. **T61's case failed,** which is T243 |
| `.ci/run` on `685ff5d1`, 12 minutes | Passed |
| The same on a slower machine, 17 minutes | **Failed:** `pages_get_on_though_each_is_from_another_node_and_skip_nothing`, one test of 2,316 |
| The 88 cases from testing of `16d6c9c3`, on `685ff5d1` | 81 passed. Those of L10, W265, N26, T33, T197, T222 and T224 failed |

### Leads

- A recorded node was twice ready without a payment that most of its outbound peers held. Wiped nodes called their status complete after 20 s, while the only holder lay behind a node whose clock was 8 h slow.
- A damaged grandparent that no peer holds gets 404, while its damaged child gets 503. `overdue` was once missing after a wipe.
- Two full nodes that both restart can refuse digests. Four stops took 5.4 to 5.7 s on saturated cores.
- `c1710f9c` rejects the new `bans.txt`.
- `submit` takes `a\rb\rc\n` for one payment, and a zero byte in the first line refuses all input. `watch --shard` once ended on an older node's 400 behind a balancer.
- Pins mask `TidewireFewPeers`. A batch that is refused whole counts once in the alert for `busy`.
- The audit's `bridged` fails its own check that a parent was lost, on `16d6c9c3` too.

## `685ff5d1`: new bugs, and the fixes for the promises of time

### Testing of `685ff5d1`

Three worked for an hour each, on a machine with a load of 100 to 235, and found 45 bugs.

| Check | Result |
|---|---|
| Three records of 15 nodes, with up to 3% of packets lost: 207,175 OKs under 205 faults | No OK was lost, and no payment within reach was denied |
| Reading the core for its limits | 10 bugs, most of them beside full nodes |
| The 129 promises | 82 kept, many only in one plain case. **Broken:** BR1, BR2, BR3, BR9, BR11, KP2, KP3, KP5, KP8, DL1, DL2, DL3, DL5, DL6, DL8, SB4, SB10, RD11, RY1, RY3, RY5, RY6, RY9, PS5, PS9, CL7, EX4, OP10, OP14. **Not tested:** DL4, DL10, PS11, PS12, PS16, CL3, CL4, CL6, CL8, CL9, CL10, PK1, PK4, PK5, EX5, EX6, OP18, OP19 |
| The clients, the API and the bridge | 24 bugs, 6 of them made by fixes. Random faults under keyed feeds and bridges, and mangled cursors, found none |
| The operator's tools | 11 bugs, 3 of them made by fixes. Not tried: the deployment files, failing disks, slow name servers |
| Folders of `4d7d72a`, `c1710f9c` and `16d6c9c3`, stopped or killed, lone or with peers | All 24 opened whole |
| Seven nodes upgraded one by one under load, six runs from each release | Nothing lost, skipped or wrongly denied by a new node, of 568,920 payments from `16d6c9c3` and 794,830 from `c1710f9c`. One run of each was repeated after short digests, with 0.4 s allowed for payments on their way |
| The audit's `upgrade` trial | **Failed** twice of twice, with lasting refusals of digests |

### The clients' fixes

| Check | Result |
|---|---|
| The test that had failed by chance, 24 copies on two cores | Failed 398 times of 400. With networks of one, 0 of 72 |
| All tests of real nodes, 20 at a time on six, two and four crowded cores | All passed, three times |
| The new cases of the clients and the bridge | All pass, but for N111's signals |
| The 51 older cases of packages and outboxes | One failed, since its scripted node gives no `admitted_at_ms`. The follower no longer needs that |
| `clients/tests/run`, seven times | Failed three times: a lint, a scripted status without `ttl_ms`, and a miscount in a new test |
| The two new tests in `clients/tests/reading.py`, on `685ff5d1` | Both fail |
| CI's 130 cases, five at a time on four crowded cores | 127 passed, and 3 failed as expected |
| Fresh testing, for 25 minutes on these fixes | **18 bugs, 11 of them made by the fixes.** Kills, wipes, pauses, cuts and limits lost, doubled and skipped nothing, also among mixed releases |
| Those cases, after the repairs | 16 pass. T266 and W341 are open. The repairs have not been attacked |

### The fixes of the API, the store and imports

| Check | Result |
|---|---|
| `import_search`, seeds 20000 to 21999, on `736f1213` | No find; 1,029 gave status 0. L101's fix came later |
| 17,900 connections for each of 23 kinds of request, a peer paused, 1 GiB of `RLIMIT_DATA`, before H121's fix | **Failed:** four kinds ended the node, and ten more took over the runbook's 650 MB |
| The same after it | All pass, with 614 MB at most |
| Twelve new tests and the two of greedy lookups, with their fixes switched off | All fail. Those of L98, W326, T102, T202 and T32 failed before their fixes. Not run so: those of W330, H111, L102 and T254's story |
| The cases of L100 and L101 on `685ff5d1` | Fail, in all their forms |
| 34 cases of imports and of these fixes, first run | 33 passed. W260's failed; see the changed tests |
| A stop with 6,000 submitters and an eleventh of a core | 3,317 unanswered before, none after. With a 21st of a core 4,414, and **still 1,472** |
| The protocol's whole suite, after L98's fix | 1,231 of 1,231. After the later changes to links and receipts, only the stories near them were run |
| Suites of the node and the store, five runs, three with the commands' | Four failures by chance at a load of 100 to 330: greedy lookups twice, one of pages, one of prepared space. All mended. The last run: 613 of 613 |
| `until=relayed` with three of five peers unable to sync | 3% took a second or more before T254's fix, 55% with its first form, 100% with its second, and 3% now |
| T26's case, in turn | `16d6c9c3`: 0.39, 0.92, 0.93 of a core. `685ff5d1`: 0.70, 0.90, 0.95. It follows the machine |
| A wiped dialler that calls its listener back from another seed | **No digest in 75 s,** on `685ff5d1` too. A first guess at the cause, a slow start, was wrong |
| Fresh testing, for 30 minutes on the earlier of these fixes | 6 bugs, 4 of them made by the fixes. Its build lacked the last three commits |

### Heals

| Check | Result |
|---|---|
| 80 real nodes, 12 runs of earlier forms of `008d2c20` | Only `few-holders` and one of three `fleet-partition` passed. All figures: `decisions/chains-in-a-heal.md` |
| `wallets-partition`, 24 real nodes on six shared cores: before, and two early forms | 42.5, 38.8 and 65.1 s, all overloaded |
| `heal_starved_by_newest_orphans` at `6f7530ce` | The whole backlog within 30 s, three runs of three |
| At `6f7530ce`: unit tests of the protocol and the simulator, five of its ten heals, and the expected failures of T7, T45 and the uneven heal | As expected |
| There, the stories of chains, orphans, large slices and strain | 93 passed; 0 failed |
| `chains_under_one_stamp_heal_in_many_copies` | Still fails in most runs: see T224 |
| `chains_from_many_sides_never_catch_up`; `two_backlogs_still_take_turns` | Passed once; failed once, with 34 s |
| All stories and the simulator's ten heals, on an earlier form | The heals passed. Six stories failed: four were mended, and two `busy::` ones passed after a rebase |

### Crowded networks

| Check | Commit | Outcome |
|---|---|---|
| 100 real nodes on six cores, 32 links, three seeds: common start | Rules of `f353cbb0`, since removed | 0 to 0.22% `busy`; p99 1.1, 1.1 and **11.8 s** |
| Half pause for 3 s | The same | **Failed:** 26 to 63% `busy`, 23 to 46 s |
| A tenth restart | The same | **Failed:** 0.20, 0.32 and 64% `busy` |
| Tenfold surge | The same | **Failed:** 25 to 28 s; resumed in 13, 13 and 16 s |
| Growth from 8 links to 32 amid those faults | The same | **Failed:** 31 to 618% |
| Protocol tests but `fairness` | The same | 1,247 passed |
| Simulator tests and `fairness` | The same | 77 passed, **3 failed**, 17 cut short or not run |
| Tricklers, the crowd and the restarted sole holder, simulated | `34da7cc9`, since removed | The last **failed**: a heal of 30.26 s |
| `fleet-twenty-thousand.toml` on 60 nodes, twice | `685ff5d1` | Complete, no `busy`. **Missed** overhead (7.4, 9.8 B) and digests (96, 98.9%) |
| `fleet-heal.toml` on 30 nodes | `685ff5d1` | Healed in 7.3 s. **Missed** absent IDs (88%) and digests (94%) |
| Both on 100 to 120 nodes | | Did not start: the script gave them clashing ports and folders |

### Denials and refusals

| Check | Result |
|---|---|
| `ordinary_life.py`, 24 nodes, 500 tx/s, 420 s, seeds 1 to 3: digests refused | `16d6c9c3`: 3.1, 3.3, 6.5%. `685ff5d1`: 19, 28, 18% |
| The same with debug prints, before the fixes, at a load of 130 | 94 to 97%; starved, used only to find causes |
| The same after (dev build, load 90 to 200) | **Fails its 5%:** 58, 49, 7.2%; seeds 1 and 2 again 61 and 30%. Four of five ended with a lasting debt (T33). No wrong 404 but within 10 s of the heal |
| Story of ordinary life, ten seeds: 404s and digests refused | 9.0 and 18.6% before; 3.3 and 8.7% after |
| Stricter oracle, 1,500 strained seeds on `685ff5d1` | One wrong answer (W329). Six more were the oracle's own mistake, about when a peer stops being a stranger |
| The same after the first fixes | No wrong answer. 6 end with T33; 5 are late past a full node (two were shrunk: an older peer beside it) |
| 16 new or changed stories with their fixes switched off together | All fail |
| The cases of W333, W334, W335, H120, T238, T250, T252, T105, T200, T33 (import) | Each passed once. T252's failed before its fix, T33's too. T239's and T197's fail |
| Attempts at W187, T68, T72, T11 | See their files |
| Stricter oracle on the protocol of `16d6c9c3`, 300 seeds | 21 wrong answers (`Linked`), not sorted into bugs |
| The same on the new code: about 1,200 fresh seeds (ended early), then 400 on the last code | One wrong answer (W329's second form, fixed); then none. Not the 10,000 asked for |
| Stories of readiness and denials: 642, then 231, then 356 on the last code | All pass but `busy::pulled::so_does_one_that_gets_receipts_from_a_dead_end`, which fails alike without these changes. The whole suite was never run to its end |
| 92 tests of state, stops and imports (node, command), on an earlier form | Passed; two had failed on a draft |
| Audit trials `doubt`, `netgroups`, `nicked` | Passed, passed, **failed** (T113) |
| On the last code: cases of W333 (three), W343, T271, T237, T238, T200; earlier T249 | Passed once each. W344's two and W345's fail, as expected |
| Not done | The three leads about denials in journal/testing.md (not traced); the unit tests of T250 and T251 without their fixes; ordinary life after W343's fix |
| The simulator's 14 tests with heal in their name, on main at 13:57 (after my landing, not before) | All pass |
| Fresh testing, for 25 minutes on the first of these fixes | 6 wrong answers, 2 of them made by the fixes. The repairs have not been attacked |

### Leaving

| Check | Result |
|---|---|
| All stories, on the code of 6747d643 | 1,003 passed |
| Stories of busy, thin uplinks, circuits and full holders, final pacer | 91 passed. On drafts, three of `busy::pulled` failed; one also on main (15.9 s) until the last change |
| Heal with an eighth of a core | Passes on the final code. **Failed** at 30.49 s on T243's first fix (twice), and at 31.19 s on 849e4bb5 with N26's second part; not traced |
| The two heals of few-holders.toml, final pacer | Passed. Sole holder and four thin-uplink scenarios passed a step earlier. Other scenarios not run on the final code |
| The two surges on 32 links, which ran no seed | T12's passes. The fivefold one **fails** (16.93 s; the same at 685ff5d1). Six minutes of CPU together |
| Search for busy, seeds 630000..630500, first form | 1 ended further behind (N131); 4 behind, 57 late, 82 late at first, 26 needless, 16 idle |
| The same, 631000..631500, final pacer | None ended further behind; 3 behind, 55 late, 83 late at first, 31 needless, 14 idle. It does not run until expiry |
| thin-listener, 16 fresh seeds, dev build, crowded cores, before the last pacer change | 14 passed; two **failed** at 10.2 s |
| N26's case | 4 of 4 on the final code (3 to 5 s); drafts in its entry |
| T243's case | 2 of 24 failed before; 24 of 24 on the first fix, 12 of 12 on the last |
| Cases of N120, N121, T273 (final pacer); N103, N122, N123, T222 (earlier) | Passed |
| T98's case | **Failed**, 65 to 71 s |
| thin-uplink-long.toml (T259), before and after | Ended unfinished, for want of CPU |
| Fresh testing, for 25 minutes on the first of these fixes | 7 finds, 2 of them made by the fixes. The repairs have not been attacked |

### Whole runs

| Check | Result |
|---|---|
| The 469 cases that are neither in CI nor expected to fail, on `91ac265f`, on a crowded machine | 465 passed. T93's failed, N5's could not be set up (probably T242, and so on `685ff5d1`), and a new one of a wiped dialler failed, as on `685ff5d1` |
| `.ci/run` on `91ac265f`, at a load of 200, ended after its tests and cases | **Failed:** a test of greedy lookups, and the heal with an eighth of a core |
| `.ci/run` on `a83189ba`, ended during its tests | **Failed:** `so_does_one_that_gets_receipts_from_a_dead_end` and `children_that_set_out_late_in_a_slow_network_cost_few_exchanges` |
| The second of those, bisected | `dba08146` also asked diallers for snapshots, which took its exchanges from 7,927 to 8,908. The limit is 8,000. The first guess, the changes to heals, was wrong |
| Nine narrower rules, against that test and `healthy_nodes_refuse_little_beside_restarts` | Eight failed one or both, `0aad1b47` among them. Asking only after a restart, or a dialler that is stopping, passes both. **It was chosen by these two single seeds,** and a network of restarted nodes still pays the 12% |
| `.ci/run` on `62c65cd4` | All 2,382 tests passed. **Two cases failed by chance:** H117's, whose fix was incomplete, and one of T185, whose client broke on a closed connection. Both were mended, and run again alone |
| Ordinary life on `62c65cd4`, 24 nodes, seeds 1 to 3, beside that run | **Failed:** 58, 59 and 80% of digests were refused. Each run ended with all nodes refusing listings. Not traced |

## After `5d1a3c28`

### New testing of `5d1a3c28`

| Part | Finds | What held |
|---|---|---|
| A record of clients' requests | 7: W350, W351, W354, W356, N137, T287, T288 | Five runs of 15 nodes, with 217,896 OKs under 157 faults, had no loss or wrong absence that the promises do not allow. Of the promises, 57 held, 13 were broken and 59 were not tested |
| Clients and connectors | 13: W346, W347, W355, N133, N134, N136, H125, H126, T274 to T276, T284, T285 | Followers over 103,000 payments and bridges over 14,370, under faults. 621 SIGTERMs of `submit`. TLS was not tried |
| The operator's tools | 16: L103, W348, W349, W352, W353, N135, N137, N139, H127, H128, T277, T279 to T283 | Upgrades node by node under load, and the way back, from `16d6c9c3` and `c1710f9c`. Folders of all three releases. Full disks and hung syncs. HTTPS, traces, systemd and containers were not tried |

Leads that nobody has traced: with two full nodes, all 13 others ended refusing digests. A heal of sparse chains once took 41 s. A keyed pin that a restart removes is dialled again, with any key.
On a full disk, a failed `unban` comes back after a restart. Forked Python workers may give equal payloads one stamp. Beyond 64 MiB of early payments, a bridge may read the legacy pool again and again.

### Clients, bridges and replaced pools

| Check | Result |
|---|---|
| Each find's case, with its fix | Passed. T266's and T285's **failed** with their first fixes |
| `clients/tests/run` on `cc85c081` | Passed |
| 715 tests outside the protocol and the store | **One failed,** which demanded what L103 forbids |
| The 177 cases of CI on `c09ba77b` | 170 passed, and 7 failed as expected |
| 217 tests of clocks with `08840396` | **Three failed,** so it was taken back |
| An attack on these fixes, for half an hour | 5 finds, of which the fixes made two: T289, W358, and three forms of W357. Half of the fixes were only read. The repairs have not been attacked |

### Crowded networks

| Commit | Check | Result |
|---|---|---|
| `5d1a3c28` | 100 real nodes, 32 links, six cores: no fault, half pause, tenth restart, surge; seeds 9101-3 | **All twelve collapsed** (79 to 95% `busy` in the eleven figures kept) |
| Between | 14 traced or shortened runs of variants | See decisions/crowds.md |
| First form | Protocol's tests and 10 simulations | **2 failed:** `children_that_set_out_late…` (0.13% busy), `a_sole_holder_spreads…` (10.19 s, twice). Both passed once the shorter countdown was confined to busy nodes with many links |
| First form | The real runs, seeds 9101-3 and 9201-3 | No fault 5 of 6 kept `busy`, pause **1 of 6**, restart 5 of 6, surge **late in 3 of 3** |
| Just before `22eb5d76` | Protocol's tests and 6 simulations | **1 failed:** the new siege story (8.1 s). Fixed by `22eb5d76` |
| `22eb5d76` | 293 tests (unit, siege and overload stories, 5 simulations), then 24 more simulations | Passed. The other stories were not rerun after that one-line change |
| `22eb5d76` | The real runs, seeds 9201-3 | No fault 3 of 3. Pause 2 of 3, **one collapse**. Restart 2 of 3, **one 0.74% and 12.6 s** |
| `22eb5d76` | A tenth restart with 8 links, seed 9201 | **`ready` broken once** (ready while lacking). Three reruns passed |
| `22eb5d76` | overload-cpu.toml, 100 nodes, seeds 1-4 (T12) | Passed |
| `22eb5d76` | overload.toml (T256); fivefold surge (T4) | **22.8 s** (19.1 with 8 links); **16.9 s** |

### Heals

| Check | Result |
|---|---|
| `wallets-partition.toml`, 35 real nodes with 14 links on 7 shared cores, seed 1, `5d1a3c28` | **Failed:** 35.1, 39.1 and 37.4 s, and 45.0 s with more threads in the harness |
| The same with the rules for crowded heals | **Failed:** 39.8 and 41.3 s, and 33.9 s with those threads |
| `fleet-partition.toml` in the same way, `16d6c9c3` | **Failed:** 34.0 s |
| All stories and unit tests of the protocol, the 11 simulated heals and the tricklers, with the changes up to T83's on `5d1a3c28`'s protocol | Passed |
| Unit tests, 94 nearby stories and 4 marginal simulations, with all changes to heals and the rules for crowds | Passed |
| T93's two cases | **Failed** before (37, 40 s), with the first attempt (44, 36 s), and one with the second (38 s). Then passed twice: 29, 26 s and 30, 27 s |
| T93's nine stories | 29 to 36 s without the fix. One **failed** with its first form (33 s). Then 24 to 28 s |
| `new_children_make_a_catch_up_crawl` | **Failed** on `5d1a3c28`, and takes 16 s now |
| T224's case with `466122d5` | **Failed** twice: 1.4 and 1.6 times |
| T106's story of twenty with `f305db6e` | **Failed,** with half as many lacking |
| T175's four seeds | Passed. Its shrunk test still fails |

### Denials and refusals

| Check | Result |
|---|---|
| Ordinary life, 24 nodes, 13 runs | All miss 5%; see `decisions/covering-a-stopping-peer.md`. In the 11 whose 404s were read, the only ones for older OKs came within 10 s of a heal |
| All protocol tests, on an earlier form of aeaba78d | 1,284 of 1,286. `healthy_nodes_refuse_little_beside_restarts` failed (12.2%), so a wider range was taken back. A new story that was expected to fail passed, and was removed |
| Stories, final code before its last rebase | 722 of 919 selected passed, none failed, and the rest were cut off for time. `a_far_node_heals…` and `busy::pulled` pass |
| Heal on an eighth of a core | Failed (30.75 s) while orphans of dropped links were named. Passes as landed, before the last two rebases |
| `children_that_set_out_late…`, `tricklers_cannot_make…`, `a_sole_holder_spreads…` | Pass, before that narrowing |
| Oracle, 20310000..20310300, before that narrowing | 4 fail. 20310000 (Linked), 20310121 and 20310214 (LatePastFull) fail on 5d1a3c28 too. 20310010 (Unsure) is new |
| The search of `busy` worlds, same seeds, run by accident | Dozens fail. Not compared with 5d1a3c28 |
| Each fix switched off | The stories of T278, W342, W350, W351, W354 and T253 fail. W344's and W345's stories were not run without their fixes; their cases were known to fail |
| Cases on real nodes, on intermediate builds | Those of W344, W345, W350, W351, W354 and T253 pass. T288's fails, as expected |
| Import of a dead holder's folder | Ends the debt in 3 of 4 set-ups |
| The shrunk world of seed 20310000 (W359) | **Failed** with the first fix, and passes with the second |

### Full nodes and thin uplinks

| Check | Result |
|---|---|
| N132's two stories, before the fix | Both failed. The holder's was later split: its row of 32 takes 38 s, and is T286 |
| N132's two cases, with the fix | Passed, once each |
| All stories, with the fixes of N132 and T270 and T32's early dials, before the last rebase | 1,038 passed. **`repair::an_even_split_heals_with_each_body_sent_once` failed**, so the dials were taken back. Not run again |
| The protocol's other tests, clippy, and the two simulations of full pools, on that code | Passed |
| The first 588 stories, with T255's early dials | **4 failed.** Taken back |
| `thin-listener`, six seeds, uplink's rules unchanged | Passed: 8.2 to 9.5 s at p99 |
| The same with five trial rules | **10 of 20 failed.** Removed |
| T98's case, without and with two trial rules | **Failed** six times: 41 to 82 s |
| T272's three cases | One passed, two failed as expected |
| T25's seeds 19429 and 3350; T3's 11101 | **3.71, 2.04 and 10.64%** of `busy` |
| The simulations of `busy` and heals, the six cases of leaving, T270 on real nodes, fresh worlds of the search | Not run |

### Disks and the log

| Code | Check | Result |
|---|---|---|
| `5d1a3c28` | The 6 cases of H128, and those of W352, W353 and T279 to T282 | All failed |
| `5d1a3c28` | The 9 cases of N137 | 8 failed. `full_node_mends_nothing_that_a_start_finds_missing` passes without the fix too |
| The runbook of `5d1a3c28` | The cases of N139 and T283 | 70,000 payments lacking; the node down |
| With the fixes | All of those, one to three times | Passed. A further form failed, and is N138 |
| Before `3d86f80e` | 2,008 tests of store, protocol, node and tidewire | 2 failed: `nor_does_their_salvage`, by N137's fix (mended in `3d86f80e`, test unchanged), and `a_key_outlasts_damage…`, by L103's |
| `3d86f80e` | 249 tests of the store | Passed |
| `3d86f80e` | 95 cases on damage, import, adopt, verify and folders | 91 passed, 3 failed as expected. One new case lacked an import, and passed once that was added |
| `c8e5ac3c` | The four marginal simulations; clippy | Passed |
| With the fixes | `runbook_as_written`; `full_node_keeps_its_payments`, whose set-up now waits out T242's 3.5 s | Passed, once each |
| With the fixes | Lead: events give a real 503 in a stop | Not found: 24,383 answers around 6 stops, all 200. 15 connections ended without a reply |
| With the fixes | Lead: a fast chain over many connections stays `busy` | Not found: 150,001 in 151 batches at once, last first, were all accepted in 18 s. One run |
| Read only | The other leads of Keeping and Serving | The journal or the code speaks of each (T185, T211, T212, H109, W264, own-files, import, import-by-balance, `Flaw::Spare`, the scrub's pace). Not run again |
| Not done | A panic beside a stalled log; a real journald (a stand-in socket was used); an attack on these fixes; the leads about the operator's tools, but for the key in the way back | |

### Attacks on these fixes

Each took under half an hour, on `12cb5548`.

| Fixes of | Finds | What held |
|---|---|---|
| Denials | W361, W362, and two that the fixes made: T291, T292 | Two rolling restarts across four releases ended with equal digests. They had seven 404s just after restarts: the five that were traced had been accepted by the restarted node, probably before it had a link. A lead: with no fault, a listener without outbound peers, two links from a full node, refused digests |
| The log and mending | T282 again, and five that the fixes made: two forms of W360, N140, N141, T290 | A real journald. Upgrades from all three releases, and the way back. Damaged secrets |
| Heals and crowds | T296, and three that the fixes made: T293 to T295. Three sentences in the documents had become exceptions to promises, and now point to open bugs | All nodes converged under kills, pauses, cuts and jitter, also with mixed releases |

Nobody has attacked the fixes of N132, T270 and W359, or the repairs of these finds.

### Whole runs

| Check | Result |
|---|---|
| `.ci/run` on `12cb5548`, ended after its build | **Failed:** a broken link |
| `.ci/run` on `28bcd1c0` | **Failed:** the linter, on one case. All else passed, with 2,408 tests, in 1,185 s |
| The protocol's 1,300 tests on `2775c3d8` | Passed |
| `.ci/run` on `fc46c1d6` | Ended by hand, since it had only seven cores |
| `.ci/run` on `58c51d32`, twice | Passed: 2,409 tests and 194 cases, in 766 s with warm builds, and 1,074 s |
| Heals of 80 real nodes, `16d6c9c3` and `f6350b23` in turn | **All late,** and the earlier commit later on every seed: see [the figures](decisions/crowded-heals.md) |

## After `58c51d32`

### New testing of `58c51d32`

Each part took about 50 minutes.

| Part | Finds | What held |
|---|---|---|
| A record of clients' requests | 5: N143, T316, T317, and two forms of T301 | 12 records of 15 nodes, with 513,879 OKs under 328 faults, real packet loss, pins, full pools and mixed releases. One OK went with its only copy, and no linked peer's payment was denied. Mocks that mangled messages on 3,700 links stopped no node |
| Clients and connectors | 12: W367, W368, T297 to T299, T307 to T309, T311 to T313, T318 | 394,000 payments through nginx with TLS, under faults. In an eighth run, three outages in a row ended four clients, it seems at their patience. Bad certificates got no request |
| The operator's tools | 10: W364, W365, W369, W372, a form of W349, N142, T302, T303, T305 with T306, T314 | Folders of all three releases opened with 30,000 of 30,000. Upgrades node by node under load kept all 48,360 OKs from `16d6c9c3`, and 70,395 from `c1710f9c`. The runbook as written, SIGHUP, traces and alerts. 1.08 million OKs and 308 imports amid kills |
| The 500 cases that CI does not run and that should pass | T300 | 499 passed |
| The 49 trials of `audit/run` | T304 | Nothing was lost or denied. **15 failed,** nearly all by refusals. `16d6c9c3` passed `balanced`, `convoy`, `ferried` and `upgrade`, and failed `bridged` and `followed` alike. The others were not compared |

The 129 promises, on `58c51d32`:

| Verdict | Promises |
|---|---|
| **Broken** | BR1 to BR3, BR9, BR10, KP8, DL1 to DL3, DL7, RY1, RY3, RY6, PS2, PS7, PS9, CL2, PK1, PK2, EX4, OP7, OP9, OP11, OP13. PS11 was not tried again, and is H82 |
| Held, but not tried to their limits | DL10, RY7, PS8, PS15, CT7, CL3, CL8, OP4, OP17 |
| Cannot be tested on one machine without containers | PS12, since loopback has no netgroups. PS16, which is about people. OP18 and OP19, which need a static build, systemd, Compose and Kubernetes |
| Held | The other 91. Open bugs show that some of them break in other cases. The checker's two flags on RY9 and one on SB10 were not traced |

Leads that nobody has traced:

- On oversubscribed cores, hostile listeners brought 50 to 80% of `busy` among 24 nodes, in both releases.
- By reading: a name keeps only one origin, so writing off its first namer ignores a second. A stopping node drops names beyond 20,480 that came from strangers or circuits. Lanes may use up a source's handshakes.
- Both packages follow a redirect from HTTPS to plain HTTP. A byte order mark in the middle of `submit`'s input joins that line's payload.
- A network of one gives 404 for an accepted payment that damage has taken. `status` and the metrics do not show a vanished pool.
- A follower that changes nodes is refused for 20 to 30 s after a rollback or a holder's death.

### Clients, bridges, imports and links

| Check | Result |
|---|---|
| Each find's case, with its fix | Passed. T309's **failed** with its first fix |
| `clients/tests/run` and the Rust client's 44 tests, with the fix of T299 | No broken rule was seen; passed |
| 18 cases of imports and tokens, with N142's first fix | Passed |
| The bridge's 16 cases and 66 tests, with W367's fix and the attempt at W368 | Passed, but for W300 and W358 as expected. A new case of the other history **failed**, so the attempt was removed |
| The protocol's 1,303 tests, with the first fix of N143 and T32's early dials | **One failed,** by the dials. They had landed after only 57 tests of links, and were removed |
| 252 tests of links, partitions and visits, with the fix of N146 | Passed. Its commit, `24f4d0a6`, then did not compile, which the next mends |

### Denials and circuits

| Build | Check | Result |
|---|---|---|
| First fixes of T292, W349 | The new story of T292, first form | Failed: debts were settled, but its layout had T301. It now has a whole peer |
| The same | T292's case, with `--puller` and `--control` | All three failed, for T301. The puller itself answered, unless it was the one restarted |
| With W364, W365 | Protocol's tests | 1,303 of 1,303 |
| The same | Ten cases of T292, W348, W349, W357, W364, W365 | All passed. The six that are new or were open failed on `58c51d32` |
| The same | Node's tests | Not run before landing. One failed, for its sample, and was mended in `b1373245` |
| The same | The audit's `ferried` and `convoy` | Both still broken: 2 and 95 of 100 stamps unproven (T304) |
| `8e9875e2` | Protocol's tests | 1,304 of 1,306. `a_backlog_leaves_though_clients_fill_the_line` failed by this change, which was narrowed. The other was T32's, since removed |
| The same | `ferried`, `convoy`, twice each | No promise broken. Settled in 10 to 15 s |
| The same | Cases of W333, W344, T186, T301 | 7 passed, and T301's two failed as expected. T186's new one failed on `58c51d32` |
| `bf4f0f1d` | 93 stories of `busy`, `bypass`, `uncrossed`, `full_holders`, `sweeps`; `ferried`, `convoy` | All passed. Settled in 12 and 16 s |
| The same | `reset_beyond_a_full_node_ends_denials` | Passed |
| With the fixes switched off | The new stories of W349, T292, T301, T304 | All four failed |
| `19249e00`, the attempts at T197 and T239 | Their cases, and one story against each | Both cases passed. Both stories had a wrong answer, and pass without the attempts |
| With W372 | Tests of `tidewire-node` and `tidewire`; 37 cases that handle a folder | 483 of 483; 36 passed, 1 failed as expected |
| With W373, W374 | 19 cases of pools that vanish, and of T292 | 15 passed, 4 failed as expected |
| `ed851f18` | W373 with its carrier stopped too; T186 after a restart | Passed; failed as expected |

### Deaths

| Check | Code | Result |
|---|---|---|
| Ordinary life, 24 nodes, seed 1, one run each | 58c51d32 traced; an early version traced; cf1ee271 | **57%, 7.6% and 90% of digests refused.** No wrong 404 beyond one within 10 s of the heal in each. The 90% was not traced |
| `stories/deaths.rs` | The parent of aeaba78d | 9, 6, 17 and 8 debts or unsure nodes, as with each change switched off |
| The same | cf1ee271 | 0, 0, at most 2, and 3. The last missed its first bound of 2, so it now demands 0 and is expected to fail |
| Its control, with every reading taken for a proof | An early version | Fails, as it should |
| Protocol stories, but for two long ones of `fairness` | cf1ee271 before its last rebase | 1,068 pass, 2 fail: that story, and one that T32's change broke. 27 chosen ones pass after the rebase |
| Protocol unit tests | Early versions only | Pass |
| Stories and simulations that early versions broke | | Eight: three thin lines, a siege, a heal at the peak, a liar's budget, a partition of 90 s, the heal on an eighth of a core. Each led to a narrower rule (`decisions/deaths-in-a-heal.md`) |
| Oracle, 300 fresh seeds, twice | The last two versions | No wrong answer. 910055, 920087 and 5200086 break a rule of time, as at `58c51d32` |
| Simulator: children that set out late, heals on an eighth and a fifth of a core | cf1ee271 before its last rebase | Pass. Tricklers, the sole holder and `late_stamps` passed on an earlier version only |
| The search of `busy` worlds, run by mistake | An early version | Many broken rules, not compared with the start |

### Crowds and lines

| Check | Result |
|---|---|
| The cases of T294 and T295, on `4d3bad11`, and on `ca6d1cf1` | Passed on both: a heal of 22 s, and ready after 2.0 s. T296's case still **failed** on the first (26 s) |
| 100 nodes on six cores, `58c51d32` in turn with `4d3bad11` | No fault: 0% `busy` in all six. Half pause: 3 and 5 of 9 **collapsed**. A tenth restart: 1 and 0 of 3 **collapsed** |
| The same in turn with the fixes of T293 to T295 and the first form of T259's | No fault: 0% `busy` and 0.9 to 2.9 s at p99; `58c51d32` **took 35.5 s** once, on a busy host. Half pause: 7 and 5 of 9 **collapsed**, and their paused nodes were never ready again |
| Beside those, a partition of 45 s among 35 nodes with chains, on 8 cores | Healed in 22 to 27 s before, and 21 to 26 s after. **Delivery** at p99 took 12.6 to 15.8 s and 7.4 to 12.0 s; **`busy`** was 0.2 to 1.8% and 0.3 to 1.6%. One run of `58c51d32` was **not complete** after a drain of 15 s |
| T293's case | **Failed** before, and with three bounds by what the peer has sent. Passed 3 of 3 with the timed wait, and on `ca6d1cf1`. **Failed** with a guess in place of the timing |
| T93's two cases | The tighter took 27 to 31 s before, 26 to **32 s** with trial constants, and 30 s on `ca6d1cf1`. The other took 26 and 27 s |
| `thin-uplink-long.toml`, seed 1 | **35.9 s** at p99 before, and 2.4 s with each of three forms of T259's fix |
| All 1,305 tests of the protocol, with `668ccfd8` and the fixes of T293 to T295 | **Four failed:** two by `668ccfd8`, which was taken back; one by T32's fix; and the new story of T293, whose two late worlds are now expected to fail. 17 simulated ones passed |
| 282 tests of `busy`, thin lines and hardships, on `ca6d1cf1` | Passed |
| 580 stories with `56ba99af` (T140), cut short | **Three failed** that pass without it |
| `crowded.toml` with 60 simulated nodes | At 0.02 cores a pause **fails** with 32 links and with 8, and no pause passes. At 0.017 all three **fail** |
| The cases of T316 and T317, on `ca6d1cf1` | **Failed** as expected: 1.2 s at the median; 37% in 40 s |

### Mending and `verify`

| Program | Check | Result |
|---|---|---|
| `58c51d32` | The cases of N140 (both forms), N141, and N138 twice | All failed: 982, 762, 19, and 1,000 twice were lacking |
| `b4f097c3`, before its rebase | The 15 cases of N137, N138, N140, N141, T200, T282 and the runbook | Passed, but for N138 as expected. N140 with fifty chains: all back in 1 s |
| The same | All tests of the protocol | Passed, but for one story of balancers that failed without it too |
| `444386bf`, first form | The store's 252 tests | 3 failed: two since a converted pool was called damaged, one by chance (T310) |
| Its second form | The store's 253 tests | 1 failed: a converted pool after a loss of power |
| `444386bf` | The store's 22 tests of `migrate` and `verify` | Passed |
| Without the fix of T310 | Its test | Failed |
| `444386bf`, but for its last byte | 15 cases of mending, `verify`, vanished pools and `key` | Passed, and T306 failed as expected |
| `444386bf` | 126 tests of the node's state and disks, and of the commands | Passed, but for `an_old_folder_opens_whole_even_on_a_full_disk`, which W349's fix had broken |
| `444386bf` | 62 cases of imports, backups, vanished pools, keys and the runbook | 60 passed, 2 failed as expected |
| `444386bf` | N140 beside a peer of `c1710f9c` and of `16d6c9c3`; a pool handed to `16d6c9c3` and back | All came back; sound under both |
| With the fixes of N144 and N145 | Their cases and 4 more of mending, the store's 253 tests, the 11 stories of recovery | Passed. No simulation was run |

### Attacks on these fixes

Each took 15 to 20 minutes, on `a30d855d`.

| Fixes of | Finds | What held |
|---|---|---|
| Denials and debts | W373, which the fix of T292 made; W374; three forms of W349; T186 after a restart | Crossings amid kills, pauses and wrong clocks. 25 deaths in a heal, with `cf1ee271`'s rules, gave no wrong answer, but often left refusals |
| Mending, crowds and links | N144 and N146, which the fixes made; N145; N143 again | Mending amid faults and from older peers. `verify` across upgrades. 21 crowded nodes under faults |
| Clients and imports | T319 to T321, which the fixes made; N142, T299, T303 and T312 again | 36,000 payments of all three clients under faults. W367's fix was only read |

Nobody has attacked the repairs of these finds, or the fixes of W372 and T259.

### The last runs

`.ci/run` on `e31b9768` **failed** three times over: the linter on one case, a starved heal ([the wide parities](decisions/deaths-in-a-heal.md#taken-back)), and T321's case (T322). Runs of the cases and the audit on that commit were ended after minutes.

The rest ran side by side on `da6f7ea5`, at first beside the simulations. The product has changed once since, for W375.

| Check | Result |
|---|---|
| The 1,409 tests of the protocol and the simulator | Passed |
| All 781 cases | 736 passed, 41 failed as expected, and one was skipped. **T321's failed** again, and those of N70 and T231 could not be set up. Those two passed when run again, and T231's [set-up was then changed](changed-tests.md) |
| The 88 cases that were found in `16d6c9c3`, as first written | 84 passed. **Four still show** L10, W265, T197 and T224 |
| The 49 trials of `audit/run` | Nothing was lost or denied. **15 failed.** Seven did by W375, and six of those passed with its fix. [The others](../audit/README.md) are `bridged`, `discovery`, `payees`, `twilight`, `nicked`, `followed`, `balanced`, `upgrade` (T323) and `spanned` (T324) |
| The record of clients' answers through 28 trials, seeds 940101, 940202 and 940303 | Each **broke three promises** and kept 50, with no loss or wrong answer. All had two by T242's `busy`. One had 13.8 s at p99 behind a thin uplink (T2). In two, requests went unanswered as a node ended after a failed sync |
| That trial of bad disks again | **One of two runs** had that too. `16d6c9c3` and `58c51d32` passed one each. 160 submitters that stop at their first 503 all got it, on all three builds, so it seems to take a request that comes as the process ends. Not traced further |
| A listener on a thin line, 16 seeds from 940401 | 15 passed. **One had 10.6 s** at p99 (T2) |
| 600 fresh worlds of real nodes, from seed 9400000 | 581 passed, 16 had not settled, one was starved. **Two refused digests to the end,** after nodes had come back with old folders: 9400200 (T33, and worse than `16d6c9c3`), and 9400349, which fails on `16d6c9c3` too |
| The oracle, 2,400 fresh seeds from 9500000 | No wrong answer was reported. **14 failed:** 11 stayed unsure after a loss, and three without one, of which 9500450 was also late. The search was cut off after 340 s, and may not have reached its last 340 seeds |

Ordinary life, with 24 nodes at 500 a second for 7 minutes. No OK was missing at a node, but for one to three that went with their only holder. Each run had one 404 for an older OK, within 10 s of the heal.

| Seed | Fresh 404s refused | Digests | Listings | Delivery at p99 | At the end |
|---|---|---|---|---|---|
| 9401 | 4.7% | **5.3%** | **5.1%** | 3.9 s | None refuses |
| 9402 | 2.5% | 4.9% | 3.5% | 2.0 s | None refuses |
| 9403 | **7.5%** | **63.6%** | **62.8%** | 2.3 s | **All refuse** |

## After 0.2.1: the pledge, the admin token and the upgrade

By a tester who wrote none of them, on four crowded cores, with builds from before and after the replay. Each run is a single one.

**Finds:** [W570](bugs/closed/W570-pool-goes-back-during-an-upgrade.md) and [W572](bugs/closed/W572-upgrade-makes-dead-letters.md), both in the first start after an upgrade, and [H571](bugs/closed/H571-another-user-answers-for-the-control-socket.md). All were found by reading, and then shown on real nodes.

| Check | Result |
|---|---|
| The record of clients' answers, seed 570, in 12 of its 28 trials | No loss or wrong answer, but for the next row. `crashes-rolling` **broke the promise on `busy`** in all three runs, with 5 to 6% of requests. 0.2.1 breaks it there too, with 7% |
| `crashes-rolling`, while dead letters had a folder of their own | **1,002 OKs were missing** after a loss of power. The imitation takes any subfolder for the pool, and had put the letters there. None was missing in two runs with the letters in the data folder |
| `storm` | **The checker crashed,** since `shares-*` are hard links. A copy that allows a file several names kept all, on the same seed. Nobody else has read that change |
| Dead letters in `crashes-rolling` | **About 800, of payments that the record shows no loss of.** A node that crashes every few seconds for a whole `ttl`, here 20 s, ends no comparison. So it takes no cut or downtime of that length |
| Four nodes under load, with 28 kills and stops, changing between this release and 0.2.1 | 54,320 OKs. No 404 in 1,086 reads, no pool called gone, and no dead letter |
| 80,000 payments at a node that is cut off, with kills | Healed: no dead letter. Never healed: each of them once, and no other |
| The 27 cases of W349, W372, W471, L472, T470 and other users' rights | Passed |
| Eight cases beside 0.2.1, which CI skips | Passed |
| The token, with 4 forms of the API's address and 6 of `--api`, and another server on the same port | It reached no other server. `--api 0.0.0.0` gets 403 from a node on `127.0.0.1` |
| The audit's `backoffice` | **One node refused 11 times without a cause** (T113). 0.2.1 refused 17 times, and also failed a check of the set-up |
| The audit's `upgrade` | **It was cut off** at the default 235 s, though it is listed with 350. All checks until then were kept, T323's too |

Containers were tried only as namespaces, and a full disk only by the cases and `bad-disks`. The fixes of the clocks, the dialler and the clients got no new attack: `taken` was read, and `node-clocks` was run.

## The full runs after the switch to the replay

| Commit | Run | Result |
|---|---|---|
| `d0ee536c` | `.ci/run`, on an overloaded machine | 18 Rust tests failed, and so did the unit's check and, as overloaded, the README's network. Among the causes were T400, T401 and T411 |
| `ab6fe9a9` | `.ci/run` | Two marginal tests failed by [the first fix of T403](bugs/closed/T403-live-slice-shown-after-the-last-snapshot.md), and the case of W490 by a moment that its fix had left |
| `78d8a44f` | The record of clients' answers, `storm`, seed 570 | Nothing broken. The checker is unchanged, since `shares-*` are now copies |
| `78d8a44f` | `audit/run --trial upgrade --patience 500`, from 0.2.1 | Nothing broken |

Failures that were seen once on busy cores, and not traced: `lookups::nor_do_they_use_up_the_time_that_a_peer_has_for_questions`, `feeds::a_time_that_has_yet_to_come_is_not_forgotten_on_resuming` (it then passed 40 of 40), and the cases of H83 and N9.
`rehashing_below_the_lattice` took 22 and 25% of a core in a build of the dev profile, where 20 are allowed and a release build of 0.2.1 passed. It has not been run with a release build.

## Grants, as an owner, a wallet and a ledger use them

By someone who wrote none of that code. `clients/tests/voids_on_record.py` keeps the record, and lists the 17 things that it checks of [the promises](../docs/promises.md#with-an-owner), [the API](../docs/api.md#voids) and [the sponsor's page](../docs/sponsor.md#accidents).
Five nodes are killed, stopped, paused and wiped, one at a time. Sponsors are killed, paused and rolled back in place. Meanwhile two are added, three revoked, and two keys use their vouchers twice.
Wallets in Python and Rust pay, gateways submit late, and each node is read and asked for digests. Four ledgers follow. It was a dev build on three cores of a very busy machine, at about 350 payments a second.

| Build | Seed | Faults | Sound and void payments | Reads | Digests given, refused | Longest call of a wallet | Broken |
|---|---|---|---|---|---|---|---|
| With debts | 1 | 36 | 18,349 and 8,483 | 53,872 | 550, 179 | 3.5 s | Nothing |
| With debts | 2, with cuts | 50 | 24,175 and 7,011 | 68,852 | 678, 291 | 8.3 s | Nothing |
| With gaps, on `6649dac2` | 1 | 36 | 17,607 and 7,005 | 50,680 | 556, 144 | 3.6 s | Nothing |
| | 2, with cuts | 49 | 23,579 and 6,416 | 65,856 | 639, 321 | 9.1 s | Nothing |
| | 3 | 59 | 29,453 and 10,223 | 84,784 | 906, 294 | 3.9 s | Nothing |
| | 4, with cuts | 55 | 29,056 and 14,209 | 89,320 | 847, 478 | 9.8 s | Nothing |
| `1a8f5b46` | 5 | 62 | 30,702 and 7,694 | 83,160 | 969, 219 | 6.9 s | Nothing |
| | 6, with cuts | 57 | 31,530 and 9,416 | 90,832 | 969, 404 | 6.9 s | Nothing |

Digests were equal within 1.9 s of the load's end. The first run had no Rust wallet or ledger yet. As a control, payments that were never submitted were entered as confirmed, and the four checks of loss and denial failed.
A denial is excused if a cut may have kept the payment or the revocation from that node. Digests during the load are checked by a lower bound of their count, and against the last of their second if the counts and voids are equal.

**All finds came from reading and from following the guide, and none from the record.**

| Find | State |
|---|---|
| [W705](bugs/closed/W705-revocation-accepted-but-not-in-force.md): beyond 1,024 voids, a revocation is accepted and has no effect | Fixed |
| [T706](bugs/open/T706-lost-void-payments-stop-digests.md): lost void payments stop the network's digests | Open |
| [H700](bugs/closed/H700-old-register-spares-a-leaked-key.md), [H701](bugs/closed/H701-no-way-to-revoke-without-the-register.md) and [H702](bugs/closed/H702-only-the-first-account-is-revoked.md): `revoke` left a leaked key an account | Fixed |
| [W703](bugs/closed/W703-revocation-begins-a-second-early.md), [T704](bugs/closed/T704-get-waits-for-a-void-payment.md) and [H707](bugs/closed/H707-voids-hidden-from-scripts.md), in the commands and the Rust client | Fixed |
| The guide said that 100 kB a second need a pool of 720 MB. A node asks for 1,066 | Fixed |

The first form of W705's case passed, since a large sponsor's grants can share an account and so made too few voids. It now checks that there are 1,024.

These were tried once or twice by hand, and gave no wrong answer:

- Swapped files, UTF-16 and CRLF, a wrong network, a node without an owner or with another, and a folder of another owner. Each mistake gets an error at once.
- `verify`, `adopt` and `import` of a pool with void payments and children of void parents. Cursors that move across a void to a peer and to a new node.
- A `voids` file that is deleted or garbled, damage to a void payment, removed segments, and a clock 30 days ahead.
- A void that outlives its revocation, and one that ends. A new node still named that a second after its peers had dropped it, so their digests could not be compared meanwhile.
- A revocation that no peer has had is a dead letter after a `ttl`, though its void still spreads.

`revoke` and `pay` succeed once one node has accepted, even one that is cut off.

**Not tried:** any build after `1a8f5b46`, the TypeScript wallet, a loss of power, a kill at a chosen write, a thief's own node, clones of a sponsor, a large pool, and the issue's figures for time.

## With grants and streams, and without the switch to gaps

| Commit | Run | Result |
|---|---|---|
| `6649dac2`, the switch | `.ci/run`, on an overloaded machine, ended by hand among the stories | **Ten simulations and two stories failed or timed out:** see [holding it back](decisions/holding-back-gaps.md). The node's tests and the cases passed |
| The code of `05e59feb` | `.ci/run`, in 1,107 s with warm builds | **Failed:** three tests by [the replay's changes](decisions/replay-timeline.md#held-back), the OpenAPI check by an empty stream, and the README's network as overloaded, since other tests ran beside it. The cases, browser, clients, deployment and acceptance check passed |
| `34ecef8f` | All 2,677 Rust tests in three runs, the documentation's, the lints, the OpenAPI check, the README, and the cases of W705, H571, H85 and T402 | Passed. **`.ci/run` was not run whole,** so the other cases, the browser, the clients, the deployment and the acceptance check date from the row above |
| `34ecef8f` | The record of clients' answers, seed 270110: `storm`, the three of `crashes`, `spoilt-folders`, `wiped-away`, `pauses` and `cuts-short` | No loss or wrong answer. 46 promises were kept, 6 not tested, and **2 broken,** in three trials, all by `busy` after links are reset ([T242](bugs/open/T242-busy-after-links-are-reset.md)) |
| `34ecef8f` | `voids_on_record.py`, seed 27, 90 s with cuts | All 17 checks held, with 23,569 sound payments and 13,362 void ones. 314 of 1,080 digests were refused |

All had development builds. `a_fixed_set_of_seeds…` failed before [T770](bugs/closed/T770-small-origin-is-busy-by-chance.md) was fixed, on the switch's parent too.

## 0.3.0

Its checks have [a page of their own](checking-0-3-0.md).

## Heals in step

The oracle on `8a5dce05`, 600 fresh seeds from 8800000: **nine fail, and each does so at the same moment without that commit.** Six stay unsure after a loss, and 8800024 and 8800499 are late.
In 8800420 a node is **ready without 61 payments** that its only peer, which is full and has a cap of 100 kB/s, is still sending. It looks like [W187](bugs/open/W187-ready-though-behind.md), and was not traced.
