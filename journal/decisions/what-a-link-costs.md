# What a link costs while nothing is wrong

**Status:** current. It continues [cache-misses](cache-misses.md).

- **The problem.** At 300 tx/s a listener with 80 links took 38 ms a second, nearly none of it for payments. The aim was 60% of 0.3.0's time there, and 70% at the peak.
- **The choice.** Do less for each message and each tick, and change no timing. Every longer wait that was tried saves more, and costs delivery or a bound.
- **The number.** These changes alone take 8% off a node at 300 tx/s.

All figures are from six shared cores of a virtual Xeon, with thin LTO and pools in memory, while compilers ran on the others. *Light* is `peak.toml` with 80 nodes at 300 tx/s, and *peak* has 30 to 36 nodes at 7,000.

## What a node does in a second

Counted in a scratch build of `d505188a`.

| | Light: listener | Only dials | Peak: listener | Only dials |
|---|---|---|---|---|
| The relay's thread sleeps | 63 | 57 | 106 | 111 |
| It takes clients' requests | 2.5 | 4.4 | 86 | 92 |
| Ticks | 10 | 11 | 12 | 11 |
| Writes to sockets; reads | 218; 213 | 32; 33 | 335; 323 | 68; 63 |
| Announcements, requests and their bodies that come | 140 | 0 | 195 | 0 |
| Pushes | 20 | 10 | 98 | 51 |
| Probes and echoes | 58 | 17 | 57 | 17 |
| Acks | 9 | 6 | 20 | 14 |
| Questions about syncs, and answers | 9 | 3 | 31 | 9 |
| The relay's thread, ms | 33 | 12 | 89 | 40 |

**No count grows with the links.** The flood goes by a node's six or so neighbours, and probes keep one pace. What grows is the work in a tick, which goes through all links some twenty times: 1.1 ms at a listener, and 0.4 at a node with 32.

| Light: share of the relay's threads | % |
|---|---|
| Ticks. Readiness and evidence have 15 of those | 33 |
| Handling messages. Probes and echoes have 10, bodies 5.5 | 19 |
| The links' tasks. Ciphers, hashes and decoding have 5 | 16 |
| `send` and `recv` | 11 |
| Sleeping and waking | 9 |

At the peak a third of a node goes on its clients' small requests, each of which wakes three threads. [That has its own page](api-cost.md).

## What was kept

| Change | Commit | Its share before |
|---|---|---|
| Each probe and echo built a tree of all peers' votes on the time. Links are now counted first, and votes are sorted in one list | `994b9030` | 2.1% |
| The next probe and the next pass looked at every link's state, and the reconcilers lay in a tree | `994b9030` | 1.3% |
| A link that finds its turn free takes it without a channel | `479969ae` | 0.8% |
| A link's queue is one block in place of a channel, and a served batch does not wake its task again | `479969ae` | 1.5% |

Side by side, in two pairs of networks, nodes took 21.8 and 28.0 ms a second before, and 20.1 and 24.8 after. The second pair was overloaded. The four were not timed apart.

**Scans of the log hash in groups** (`4bb13fdf`). Verifying, importing, recovering and a follower that catches up all hashed one body at a time. With a million payments, three runs in turn:

| s | 0.3.0 | Before | After |
|---|---|---|---|
| The whole feed with bodies | 0.77, 0.81, 0.83 | 1.01, 0.92, 0.95 | 0.64, 0.65, 0.65 |
| A sample of it | 0.73, 0.69, 0.70 | 0.84, 0.66, 0.76 | 0.59, 0.53, 0.57 |
| `verify` | 0.95, 1.01, 1.22 | 1.16, 0.95, 1.18 | 0.84, 1.00, 1.04 |
| `import` | 3.1, 3.2, 3.0 | 4.1, 3.3, 3.2 | 3.7, 3.4, 3.8 |

The last two are within the noise. The feed's gain includes that of its cheaper lines. An import that finds everything there costs the node as much as one that sends it, since each ID is read back by itself. That was left.

## What longer waits would save

Two networks side by side differed by 6% for no reason, which hid all of these. So one network ran a build in which a constant changed every two seconds by the wall clock, and the odd periods were compared with the even. With no change that gave 1.007.
Each was a line in a scratch build, and none was committed. The figures are the relay thread's time, as a share of the usual.

| | Light: listener | Only dials | Peak: listener | Only dials | Why not |
|---|---|---|---|---|---|
| Naps of 20 ms, for 16 | 0.97 | 1.01 | | | |
| Of 27 | 0.85 | 0.97 | 0.94 | 0.94 | An announcement and its request each wait half a nap, so a hop takes 11 ms longer. Time comes before CPU |
| Of 32 | 0.77 | 0.97 | | | The same, and a 404 is promised within 30 ms of a round trip |
| A tick every 200 ms, for 100 | 0.87 | 0.84 | 0.95 | 0.94 | Ticks tell peers what the node holds alone, and record gaps. Later evidence risks a wrong 404 |
| A probe every 180 ms, for 60 | 0.91 | 0.88 | | | The bound under siege needs each of 32 peers probed within 2 s |
| The flood's batches 80 ms rarer | 0.93 | 0.96 | | | 40 ms for each hop |
| No hashing in sixteen lanes | 0.99 | 0.97 | 0.98 | 0.99 | Within the noise. It pays in heals |
| Only with 11 lanes at work, for 6 | 1.03 | 1.03 | 0.99 | 0.97 | The same |

**A wake-up costs about 0.2 ms here, and it is in no one place.** With half as many, the kernel's time fell by a quarter, and that of every module by a sixth to a quarter. Eighty processes share the caches, so each beat fetches its code and data again.

## Wrong guesses

- **That something is sent or saved for each link and second.** The counts show nothing.
- **That rarer ticks gain nothing.** Two networks side by side said so. The alternating build showed 14%.
- **That AVX-512 is slow to wake, and costs a node that hashes in short bursts.** Turning it off changed nothing.
