# A second reading of gaps, the mark and the replay

By someone who wrote none of them. The runs are of development builds on a busy machine, one each, and of the branches before they were joined.

## The changed tests

| Change | Verdict |
|---|---|
| The stories and the node's tests, from debts to gaps | The same faults, loads and answers. But no story passes its gaps through their text any more, so only `node/src/state` guards that. `after_a_blackout` no longer demands a record at Alice, and still demands the same answers |
| `causes` in `absence/tests.rs` | As strict: only its clock moves |
| The unit tests of `crowd.rs` and `late_flood.rs` | Gone with their code. No story or simulation was eased for that |
| `children_that_set_out_late…`, with 90 ms for 80 | As strict. With 80 ms, the mark and gaps it passed too, with 290 exchanges for a limit of 8,000 |
| `processors_that_carry_a_surge…` | Expected to fail as before, which hides that gaps make it worse |
| The limiter's tests, with `memory_max(0)` | The same 64 MiB |
| `hooks.py`, for a listing with `gaps=true` | Stricter |
| `import_of_a_damaged_folder` | Its source could be killed while it sealed a segment, which left two copies. It now restarts that source. The checks are the same. **This reader made the change, and nobody else has read it.** Eight runs passed, and none met the race |

## Searches with a path forced

The oracle's worlds are too small and light to reach a mark, or the sparse samples of a node with four peers. So those were forced by patches that were not kept.

| Forced | Found |
|---|---|
| Each node's mark, in its first form, with one seat | **Wrong 404s or digests in 8 of 1,200 worlds.** A terse answer's count left no debt. It became an outline before it landed |
| The same with outlines and gaps | None in 700. One node was ready too early, and denied nothing. 9% of the worlds with a loss ended with a needless refusal |
| Sparse samples at every node, in the oracle | No wrong answer in 1,200 |
| Nothing, in `losses::`, seeds 2,000,000 to 2,002,000 | Gaps denied a lost payment in 119 worlds, and debts in 173. Three were new. Those came with the change to the replay's lanes, and also with debts |
| There, all that a node with 32 links does | 141 worlds, of which **three more were right with debts:** 2000663, 2001428 and 2001772 |

**A false alarm.** A search with restarts behind a withholding holder seemed to show 21 of 600 worlds that only gaps denied. Its restarted nodes had forgotten their peers, which made a lasting partition. With their seeds kept, gaps denied in 9 and debts in 7.
In one of the two the holder was unlinked 2 s after the start, and in the other the node was beyond the peers of the one with the gap. The alarm was raised before one world had been traced. The fix for T960 was compared only in the flawed search.

## What clients were told

| Build | Trials | Result |
|---|---|---|
| Gaps and the mark, without the change to the lanes | `storm`, `pauses`, `cuts-short`, `crashes-rolling`, `wiped-away`, `spoilt-folders`, `clean-stops`, `client-clocks`, `expiry`, `partition`, and the two below | No loss or wrong answer. Three trials had [T242](bugs/open/T242-busy-after-links-are-reset.md)'s `busy` |
| | Six nodes of 0.2.1 upgraded one by one at 900 a second, with pauses, a cut and two wipes while they were mixed | Every promise was kept |
| | Six of eight nodes with 45% of the processor time that 3,000 a second took, while the other two were paused, killed and cut off | **16.5 s at p99, where 15 are promised.** 74% were `busy`. No earlier build was run at that share |
| The mark with debts | The upgrade, and `storm` at the same seed | No loss or wrong answer. After the storm, nodes refused some digests to the end, though all held the same |
| The start of this work, `7fa8e656` | The same | No loss. One node answered 503 for what it held, while its clock was in dispute |
| Gaps alone, in an early form | The 84 cases of wrong denials that CI does not run | 83 passed. The other lacked a file of its set-up, and was not run again |
