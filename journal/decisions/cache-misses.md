# A node mostly waits for memory, and for its own code

**Status:** current. It continues [flat-profile](flat-profile.md).

- **The problem.** Processor time for each transaction bounds the heal, the surge and the copy of a pool. The profile was flat, so it was read by instruction.
- **The choice.** Huge pages for the code, look-ups without locks, prefetching for history, wider hashing, and a thread for set hashes.
- **The numbers.** Eight nodes carry 250,000 tx/s with a p99 of 0.6 to 0.8 s. A pool is copied at about a million a second.
- **The misses.** At 7,000 tx/s a node takes 84 to 85% of `c1710f9c`'s time, and the aim was 70%. A copy takes 3.5 to 3.8 µs at both ends together, and the aim was 2.5.

## Results

Release builds of `22e4cd2a`'s changes, on a quiet virtual machine with 32 cores of an AMD Zen 3, which has no AVX-512. Most of its memory was touched once beforehand.

| Kestrel's acceptance rig: 120 nodes, seeds 1 to 3, in turn | CPU, µs | p99, s | Overhead, B | OK at p99, ms |
|---|---|---|---|---|
| `c1710f9c` | 6.81, 7.92, 7.30 | 1.00, 1.18, 1.01 | 5.12, 5.14, 4.86 | 4.6, 5.2, 4.7 |
| Now | 5.72, 6.72, 6.14 | 1.06, 1.05, 1.12 | 4.80, 4.80, 4.66 | 3.4, 4.2, 3.5 |

That lies within [the earlier 79 to 90%](flat-profile.md), so **these runs do not show that the changes below gain anything at 7,000 tx/s.** Other changes came in between, and I did not check that this machine gave the code huge pages.
On another such machine `2b31f20e` took 93% in the one pair that its host did not disturb, and 118 and 84% in the others.

| `highest-rate.toml` | p99 from the first submission | Overhead, B | The busiest relay thread |
|---|---|---|---|
| 250,000 tx/s, two seeds | 0.59, 0.79 s | 3.8 | 50, 57% of a core |
| The same with `2b31f20e`, on the other machine | 1.74 s, and an OK took 1.10 s where the limit is 1 | 4.0 | 48% |
| 350,000 | **Never:** 2.9% were never accepted, and one node still lacked one payment after 10 s | 4.3 | 74%, beside a thread of the harness at 93% |

I did not trace what fails at 350,000. Runs at 300,000 and 400,000 failed on the other machine, while its cores waited minutes for the host's.

| `tidewire-lab scale FOLDER copy`, one run each, side by side | A second | µs at the node, and at its peers |
|---|---|---|
| 20 million in memory, on 12 cores | 925,000 | 2.33 + 1.47 |
| 10 million on ext4, on 8 cores | 1,026,000 | 2.15 + 1.31 |
| 4 million from eight peers with `--max-upload 10MiB` each: `2b31f20e`, on the disturbed machine | 82,000 | |

The new node's relay thread is the bound, at 90% of a core. A tenth of that goes on hashing slices for peers' probes while they are still filling.
So the copy reaches **27% of what that disk takes** from `dd`, which is 1.8 GB/s. The capped one uses **about 55%** of what the flood leaves of the caps. The aim for both was four fifths.
A peer's largest cost is reading, at 0.25 µs. The members of a slice lie among two seconds of the log in this test, and it reads across the gaps.

## Each change's own gain

These are from builds with thin LTO, on three shared cores of an AMD Zen 5. A share is of all the nodes' samples in one profile before and one after.
*Rig* is 14 to 52 nodes at 7,000 tx/s on Kestrel's acceptance rig. *Copy* is six million from three peers. *Heavy* is three nodes at 150,000 tx/s.

| Change | Commit | Gain |
|---|---|---|
| The code is in huge pages | `8d585fca` | Rig, side by side: 5.64 to 5.39 µs, and 6.04 to 5.74 |
| So is the heap beyond 28 MB | `8d585fca` | None on the rig, whose heaps are smaller. Not measured in a heal |
| SHA-256 in sixteen lanes of AVX-512 | `20f85968` | Parsing 150 payments: 171 ns each to 115. Sixteen: 205 to 157. Eight: none. Nor without AVX-512 |
| Set hashes on their own thread | `52d626b6` | Heavy: 9 of the relay thread's 68 points leave it. Without AVX-512 they cost three times as much |
| Look-ups take no lock | `c3253ed9` | Copy: 4.6% to 4.0% |
| History is prefetched too, by an instruction that does not wait | `e2d45422` | Copy: probing 2.6% to 0.9%, and the stall behind each body's copy 1.6% to 0.4% |
| Bodies are copied as they are admitted | `2688b285` | None by itself. It lets the last row prefetch their place |
| 8 s of the index stay in memory in a heavy flood | `2b31f20e` | Heavy: looking up parents 5.4% to 2.0%. It costs up to 150 MB |
| A submission that another's sync has overtaken is not read back | `fb0a64af` | Heavy: 2.8% to nothing |
| One system call for each read of a pool in memory, and scattered bodies are hashed together | `1744d761` | Copy: reading 8.2% to 7.6% |
| A link's worker hashes history before it waits for the relay's thread | `22e4cd2a` | The copy of 20 million above, side by side: 648,000 a second to 925,000. None on three cores |
| *Not kept:* reading across gaps of 4 KiB at most, in place of 16 | | Copy: none |
| *Removed:* prefetching short IDs, and a table for each slice of those that are owed | `c26414d0` | Rig: 7.9% to 7.4%, which is not worth its code |

**The code's pages stay those of the program's file,** which all its processes share. The linker aligns them to 2 MiB, and the node asks Linux to merge them. That takes nine bits from the randomness of their address.
A kernel that cannot do this for the file system refuses, and nothing changes. Where it works, each process counts all 14 MB as resident, though the machine holds them once.

## Wrong guesses

- **"Copy the code into anonymous huge pages, which works everywhere."** That cost 13 and 18% *more*. Nodes on one machine then no longer share the code's cache lines, which also shows how much of their time goes on fetching it.
- **"The lock around the index is slow."** Its instruction had four fifths of the samples in `Store::contains`, but it was waiting for earlier writes. Without it, most of that wait moved to the next instruction that needed them.
- **"A build without LTO is good enough for a profile."** `lto = "off"` also stops inlining within a crate, and its hottest functions do not exist in a release.
- **"The writer is slow."** It takes 0.4 µs a transaction where the virtual machine has used its memory before. On a fresh one it took 1.8 µs. [The host's page faults have misled us before](measuring-cpu.md#a-regression-of-9-that-could-not-be-found).

Without random addresses (`setarch -R`), nodes that share cores took another 3 to 4% less. That suits a test network, and nothing else.
[A profile-guided build](profiled-builds.md#again-on-later-code) saves 12 to 13%, which is more than any change above.

## What `holdings/` still needs

Each part was switched off in turn.

| Without | Result | |
|---|---|---|
| `grace.rs` | Two stories fail: a newcomer whose clock is behind never catches up from a full peer | Kept |
| `earlier.rs` | Five stories fail, in which a peer that leaves during a catch-up leaves stamps unproven | Kept |
| `tallies.rs` | No quick story fails, but 13 nodes with `--wrong-clocks 0.6` take 27.9 µs in place of 18.7 (dev builds, side by side) | Kept |
| Latecomers in a stop's fingerprints | Five stories of handovers fail, and one without the list by link | Kept |
| The varying sample of a stop | 100 of 100 stops of T62's story end in time either way | Removed |

## Two changes that had shown no gain

[The quiet machine](edge-measured.md) had shown none for either. Both stay.

- **The set hash with AVX-512** takes 0.33 µs for a member, against 1 µs or more. A quiet machine of the same kind turned out to be a Zen 3, which lacks those instructions.
- **Two helper threads on two cores** accept 35,000 single submissions a second with a p99 of 18 and 156 ms. Without them the node accepts 29,000 and 33,000, and p99 is over 3 s.
  That is `tidewire-lab scale /dev/shm singles --cores 2 --rate 35000 --connections 512 --duration 4s`. The earlier client waited for its answers, and was itself the bound.
