# How many threads a node has

**Status:** current, but the API [now has more under load](gateway-threads.md).

- **The problem.** A node should cost a few microseconds for each transaction. It wakes only 150 to 300 times a second, so each wake-up of a second thread shows. But it also serves HTTP to readers that may be greedy.
- **The choice.** One thread for the protocol and all links, and one for the API.
- **The number.** Worker threads cost a quarter more CPU. A single thread let HTTP readers slow one hop of the relay from 24 ms to as much as 661, at the median.

## What was tried

**Links on worker threads** (commit `8a1d393`), which is what a tokio program does by default: two workers read,
decrypt and hash, and the driver has a thread of its own. 60 nodes on loopback (24 listening, `--outbound 16`, folders
in memory), ten of them loaded with `intake API 2 10 700 13` (then an example in `crates/node`), and each thread's
`/proc/PID/task/*/schedstat` read 6 s apart. Two runs each, alternately, on a machine that had other work too.

| | µs per transaction, mean of all nodes | A listener's wake-ups a second, for relay |
|---|---|---|
| Links on the driver's thread | 7.17, 7.65 | 283, 237 |
| Links on two workers | 8.86, 9.76 | 885, 908 |

**Everything on one thread** (commit `8bddc9f`), API included. Two nodes; the first is loaded with
`intake API 2 10 7000 4`; the second holds 150,000 transactions, and eight `curl`s read its
`/v1/admissions?follow=false&bodies=true` over and over. Milliseconds from a transaction's stamp to its admission at
the second node, two runs each:

| | No readers, p50 / p99 | Eight readers |
|---|---|---|
| The API on its own thread | 24 / 44, 23 / 44 | 24 / 44, 23 / 44 |
| One thread | 23 / 44, 23 / 43 | 661 / 1,062, 156 / 301 |

## The choice

One thread for the driver and all links, and one for the API, with one message per batch between them. Workers cost a
quarter more and buy throughput that nothing needs yet. A single thread lets any reader delay relay.

A lone node, on a real disk, three runs of `cargo run --release --example intake -- 127.0.0.1:7401 ARGUMENTS`:

| Arguments | Accepted a second | OK at p99, ms | CPU per transaction, µs |
|---|---|---|---|
| `256 1 7000 5`, single requests | 6,980 | 11.7, 4.9, 4.6 | 124 to 130 |
| `8 1000 100000 5` | 100,100 | 5.8, 5.6, 6.4 | 3.3 to 3.5 |
| `8 1000 400000 3` | 399,000 | 16.7, 15.6, 15.4 | 3.6 to 3.8 |

That example has since become `tidewire-lab scale intake`: see [the archived figures](../../results/archive/scale.md).
A single request costs 35 times what a member of a batch does. It wakes three threads, and I did not look further.

## Smaller things

- All links read into one buffer, and a link's other buffers live only while it has a frame under way. The largest of
  100 nodes with 32 outbound links each peaked at 25 MB.
- Followers of `/v1/admissions` look every 20 ms ([now 50](cpu.md#on-the-evidence-of-the-profile-alone)) instead of being woken. Reasoned about only: being woken would cost the
  relay's thread a system call for each batch, and the follower would still have to pause to gather lines.
- I expected `mimalloc` to be a clear win, since libc is 9 to 14% of the relay's profile. In the 60-node runs it gave 8.58 and
  6.59 µs, which shows nothing but the noise, and 34 to 37 MB resident instead of 21. [Later tries](allocator.md) did no better.
