# A manifest with what differs

**Status:** built, and taken out again. It is `a2c671e8` and `1dae1643`. It ended most of [T600](../bugs/open/T600-gap-though-nothing-is-lost.md), but `busy::so_do_they_on_a_very_thin_line` failed with it,
it added 550 lines, and it had not run on real nodes, on fresh seeds, or through half of the stories. The rest of this page describes that build.

**Problem.** [Each differing hash stays owed](all-that-was-shown.md), and a node could end one only by guessing which of its own payments the departed peer had held. The guess went by the order of its log, which says little while either end is catching up.
Printing the gaps that lasted showed three kinds. In the oracle's 24 failing worlds, half were not hashes at all.

| Kind | For example, the peer's count and the node's final one |
|---|---|
| A dense range with a few later payments scattered through it | 4,784 of 4,795 |
| A range of which the peer held little, being behind or since it lay ahead | 114 of 4,045, and 228 of 774 |
| A mark, or the peer's own probes, which have no fingerprint to match | |

**Choice.** The peer says what it holds there, by short IDs of about ten bits in lists of 128, each with a checksum. That is an announcement's form, so the proof and the saved record were there already. It needs no order, and each payment is listed once on a link.
A manifest only stands in for other evidence when a link ends, so leaving one out can cost a refusal and nothing else.

## Options

The first three were only reckoned.

| Option | Bytes | Verdict |
|---|---|---|
| A sketch with each echo | 4 for each difference | It has room for the first kind only. The second needs 4,000 differences |
| A parity of the whole range | 0.25 for each payment, with every answer | The same, unless a filter goes with it. That makes 1 B, and a heal has twenty answers on a link |
| Asking a live peer for its order | None until a death | It costs nothing at any rate, but nobody knows the order of a peer that was behind, and a mark has no hash |
| **Short IDs** | 1.4 for each payment, once | All three kinds |

## What each step gained

The stories are the 20 of T600 that are not about a peer's identity. The worlds are the oracle's 300 from seed 41,000,000, which guided the work.

| | Stories that pass | Worlds that refuse without need |
|---|---|---|
| Before | 0 | 24 |
| A manifest after each answer, offer and mark | 10 | 9 |
| Ahead of the answer to a peer that is catching up; busy slices; matching while the peer is linked | 13 | 11 |
| Its end goes ahead too, and counts for the next message | 16 | 13 |
| A peer that has had no echo gets one of everything with each probe | 16 | 4 |
| Pulling from a new link counts as a heal | 17 | |

## What keeps it cheap

Each rule came of a test that failed.

| Rule | Without it |
|---|---|
| None if the last 30 s hold over 32,768, which is 1,100 a second | `a_small_surge…` had 9.39 B of overhead, for 7.62 and a limit of 8. Nearly all were manifests that were cut short, and so explained nothing |
| All links share 65,536 IDs, and 1,024 a second | With twice that, an even split cost 27 B for each payment gained, with a limit of 24 |
| On an old link, a doubt or a wide claim has only small ranges listed | Mending 20 damaged payments took 137 kB, with a limit of 8 |
| None to a peer whose answers queue, nor on a thin uplink. Under a cap they take from the samples' share | Three stories of lines of 500 B/s and of a capped carrier were late |
| None while the node's claim takes in over 4,096, or anything in a heal over its only link, and the end of a manifest counts against the budget too | A holder with 32 links on 40 kB/s stopped delivering its backlog altogether. Each of its probes had a manifest's end, which was free. A heal of two nodes took 31 s, for 30 and a limit of 30 |
| 8,192 IDs at most beside a full node, or along a circuit, and none there above 128 a second | A carrier passed on 1.7 kB/s for as long as it was full. With none along circuits, `tumult` failed on three of twelve seeds |

**Deleted:** the record of what pulls had brought, which each admission kept up, and the guesses "pulled first" and "the first and the last". The guess of a prefix stays, for calm links and older peers.
**The protocol still grew,** by about 550 lines. Samples, inventories and marks stay, since a node under strain sends no manifest, and 0.3.0 reads none.

## At the worst instant

| | |
|---|---|
| The peer dies between an answer and its manifest | The hash stays owed, as before |
| Between a manifest that went ahead and the answer | The lists are owed by themselves |
| The node crashes | It has saved the hashes and not the manifest, which is large and keeps changing. So that gap may last |
| The node has dropped some lists | The end of a manifest counts them, and is then ignored |
| Damage takes a listed payment, and another comes | The sender keeps a checksum of each slice, and lists it all again |

## Wrong guesses

- **That ten bits for each payment are too few to matter.** Seven tests of bytes and thin lines failed at first.
- **That the rate of the flood tells when a manifest is too short.** The heal came after the surge. What the pool holds does.
- **That it can always follow its answer.** A newcomer has the manifests of all its peers in its line, so one in twenty deaths fell between the two.

## Where it stands

**It does not pass all tests.** `so_do_they_on_a_very_thin_line` fails on the last form. Its seed 216 judges one payment, and has gone both ways with each change of the bytes.
About 620 stories ran on the two forms before, of which two failed and have been mended. The rest last ran on a much earlier form. Of the simulations, only `a_small_surge…` ran on a late one. No real node has run this code, nor has the search of losses.
The oracle found no wrong answer in the 300 worlds above, and no fresh ones were tried. `tumult` passed on seeds 2 to 12 on an earlier form, and on 1 and 2 on a later one.

**The lesson.** Every rule for when to list was added for a marginal test, and they now take more lines than the proof does. The next try should pay only after a death, by asking a live peer, and keep manifests for a peer that is itself behind.
