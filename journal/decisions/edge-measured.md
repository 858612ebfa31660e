# What a gateway, a ledger and a customer get, and what bounds it

**Status:** current.

Release builds on a quiet virtual machine with 32 AMD EPYC cores and ext4 on a virtual disk. Payments are 400 B. Each cell has three runs, taken in turn with `c1710f9c`.

## Features

| | `c1710f9c` | Now | Aim |
|---|---|---|---|
| An OK, and one with `until=relayed`: p50 in ms, three nodes | 3.0, and 102 to 203 | 0.6 to 0.7, and 5.0 to 5.2 | 10 more |
| `submit --format lines`, a second | 5,988, 6,998, 7,768 | 104,764, 108,476, 118,307 | 100,000 |
| With `--until-relayed` | 279, 425, 290 | 107,928, 108,356, 100,529 | 50,000 |
| Lookups of held IDs, in a pool of a million | | 614,062, 656,473 | 200,000 |
| Of absent ones, with 32 links | | 23,967, 23,961 | 20,000 |
| Another client's GETs refused meanwhile | | None | None |
| Four workers, offered 70,000 a second, through a worker's death and their node's | | 69,533 to 70,212 in each stage, at most 10,000 behind, each payment once | 70,000 |
| One stream of 100,000 keys, through its node's death | | All 10,000 once, and no others | |
| Honest payments accepted of 10,000, beside 48 connections of forged batches | 250, 100, 360 | All, at a p99 of 12 to 16 ms | 99% |
| Accepted a second of 50,000 singles, on eight cores | 974, 2,054, 14,306 | All, at a p99 of 58, 50, 55 ms | 250 ms |

`submit` had 300,000 lines, and 1,000 for `c1710f9c`. The honest customer sent for 5 s on 16 connections, so `c1710f9c`'s slow answers also left some unsent.
The commands are `tidewire-lab scale FOLDER` with `lookups`, `workers`, `key-set` and `singles --duration 4s`. The first three ran side by side on a RAM disk, and only two of their runs were recorded.

| One process, against three nodes | Python | TypeScript |
|---|---|---|
| One payment until it is relayed, in ms | 5.0 to 5.2 | 5.1 to 5.3 |
| 50,000 by `submit`, until relayed, a second | 19,400 to 23,400 | 37,000 to 46,400 |
| Lookups a second | 233,000 to 290,000 | 250,000 to 335,000 |
| Followed a second, with bodies | 133,000 to 143,000 | 69,000 to 92,000 |
