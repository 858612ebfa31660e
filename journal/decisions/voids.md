# Voids in a running node

- **The problem.** A [void](grants.md) changes what a pool shows for hours of stamps, at a different moment at each node. The prototype hashed the period again on the relay's thread, which paused it for 2.9 s at 21 million transactions.
- **The choice.** A void takes effect at once. Its slices are *unsettled*, and refuse comparisons and digests, until reader threads have summarised them again. The protocol's machines know nothing of grants: to them the pool contains every void ID and lists none.
- **The number.** With 51 million transactions and 2,000 new ones a second, the slowest OK during a void took 66 ms, and no node was unready. **On saturated cores, the aim of 100 ms was not met.**
- **The state.** Landed, in `crates/node/src/owner/` and `driver/voids.rs`. [What is left](#what-is-left) has the limits.

All figures are from development builds. The nodes and their load shared four cores of a machine whose load was 80 to 600.

## The envelope

Version 1 costs what it did. For 400 B, the least of many runs of a release build: `parse` 380 ns before and 382 after, and `parse_all` 239 and 231.

## What a void does

| Question | Choice | What lost |
|---|---|---|
| What do peers compare while slices are summarised? | Nothing: those slices are unreadable, as damaged ones are. The present is settled first, so new payments are repaired as ever | Showing the old view until the new is whole needs a generation for each link. A summary for each account and slice would take about 1 GB |
| Is the node ready meanwhile? | Yes, if its own void explains its peers' refusals | Without that excuse, every node of the network was unready for 4.5 to 6.2 s at once |
| How do readers keep off the relay's cores? | They rest in proportion to their wait for a processor | A lower priority: the service's unit forbids that call. Resting for all time off the processor also counted the disk, and a cold void took 24 to 28 s |
| When is a voucher's second use seen? | At the insert, if the slice is open or has at most 64 entries. A reader audits the others, those that have gained most first | A watch that is wholly on readers would acknowledge a thief's payments before it looked |
| When is a peer that sends void payments dishonest? | When it has echoed a probe that was sent behind the evidence | The plan's 10 s. A slow honest link can take longer, and a thief can do much in less |
| Are void IDs taken out of a departed peer's samples? | No. They can only keep a node in doubt | A sample with holes is no longer complete, and could allow a wrong denial |

## No stall

`tidewire-lab scale FOLDER void`: three nodes in a line, each with 51.2 million transactions and about 120 MB of memory. Each of three rounds revokes a quarter, under load. Times are the slowest payment's, from its submission to the last node.

| Load | Pool | Before the void | During it | Old digests are back after |
|---|---|---|---|---|
| 2,000 a second | In the page cache | 84 to 98 ms | 100 to 119 ms | 7.8 to 9.9 s |
| 2,000 a second | `--cold` | 86 to 228 ms | 94 to 111 ms | 16 to 19 s |
| 7,000 a second, which saturates the cores | `--cold`, readers never rest | 102 to 660 ms | **1.5 to 2.6 s** | |
| The same | `--cold`, readers rest, by the first rule | The same range | **0.3 to 1.4 s** | 24 to 28 s |

The peak has not been run on cores that carry it without a void.

## The search

`tidewire-lab scale FOLDER theft` runs real nodes under load. From a seed it draws grants, revocations, thefts at two APIs, a thief's own node that ignores voids, partitions, kills and new nodes. It judges every answer, each pool's use of each budget, and the last digests.
The seed fixes the events but not their timing, so a failure may not repeat. These runs were on the first form of gaps. With debts, every run with a thief's node ended in lasting refusals.

| Run | Result |
|---|---|
| `--nodes 6 --rate 100 --events 12`, 55 seeds | **3 failed** with lasting refusals. The other 52 lost and denied nothing, held at most 6 payments beyond a budget, and had one digest within 6 s |
| `--no-faults --events 15 --seeds 3`: 20 nodes, 500 payments a second and the thief's 2,000 | No `busy`. 103 to 112 ms at p99, nothing beyond a budget, and one digest within 0.4 s |

Seeds 49 and 59 are [T670](../bugs/open/T670-void-payments-of-a-departed-peer.md). Seed 20 left a gap a lifetime ahead, which looks like a fault of that form of gaps, since mended.

On gaps as they landed, or just before:

| Run, with partitions and kills | Result |
|---|---|
| `--events 15`: 20 nodes and the thief's | **3 of 15 failed** with lasting refusals, all at seed 0 |
| `--nodes 8 --rate 200 --events 15 --spam 0` | **2 of 8 failed** likewise. The thief's node still keeps and shows void payments |
| `--honest-nodes`, with 4, 8 or 20 nodes, also at those seeds | All 31 passed, with one digest within 7 s |

Four of the five were examined, and the departed peers of their gaps looked like the thief's node: T670. So the search in CI has honest nodes only, and the full one can fail.
Sound payments got `busy` only while earlier ones had yet to leave their node, or after all its links had been reset.

Eight faults were put into the node on purpose, and its tests caught seven. None misses `note_void`, since a waiting child is accepted after its 8 s anyway.

## What is left

- Summaries under a void are not saved. Each start settles them again, and gives no digest of that period for some seconds.
- Lost payments stay a doubt until expiry, even if they were void: those of damage that cannot name them, and those in the pledge ([T706](../bugs/open/T706-lost-void-payments-stop-digests.md)).
- A node keeps 1,024 voids. Beyond that it gives no digest of the period that it could not void.
- Each grant's use is counted since the node's start. The node's page does not show it.
- `tidewire import` is tested with void payments only through its route. The fuzz target `grants` has run for two minutes, 1.5 million inputs, with no finding.
