# What a node costs before its first payment

**Status:** current. It continues [flat-profile](flat-profile.md).

- **The problem.** At 300 tx/s a listener takes 20 ms of processor time a second, and a node that only dials 9. That decides how many fit on a machine. The aim was 60% of 0.2.1's time, and 80% at 7,000 tx/s.
- **The choice.** The ticks of links and admission no longer go through inbound links. Nothing else was changed, since each larger saving costs something that is promised.
- **The number. Both aims are missed.** The change gains 1% at most, and a node now takes 7 to 9% *more* than 0.2.1 at 300 tx/s, and 3 to 16% more at 7,000.

| 100 nodes, in turn on a quiet AMD EPYC, with thin LTO | 0.2.1 | `24d015c0` |
|---|---|---|
| µs a payment at 300 tx/s | 63.3, 63.5, 64.0 | 69.3, 68.2, 69.0 |
| At 7,000 | 6.90, 6.50, 6.34 | 7.10, 6.84, 7.34 |

    tidewire-lab fleet local scenarios/fleet-thousand.toml --nodes 100 --rate 300 --set network.listening=0.4 --set 'fault=[]' --warm-up 8s --duration 12s --data-dir /dev/shm

Delivery and overhead were alike. Of the rise, the replay's review at each tick and the pledge's thread are 1 to 2% each. I did not find the rest.

## Where it goes

This is 0.2.1 among 100 nodes at 300 tx/s, on five cores of a busy Intel machine. Each node has one follower, and is asked for its status once a second.

| ms a second (wake-ups a second) | Listener, 8 links | 32 links | Only dials, 8 links | 32 links |
|---|---|---|---|---|
| The relay's thread | 13.7 (68) | 18.0 (68) | 5.7 (52) | 7.2 (59) |
| The API's | 1.9 (23) | 2.1 (23) | 1.7 (22) | 1.8 (22) |
| The store's | 0.5 (7) | 0.5 (7) | 0.4 (7) | 0.5 (7) |

| Share at 32 links | |
|---|---|
| Links: sockets 9%, ciphers 3%, decoding 3% | 25% |
| Ticks, of which the repair and readiness have half, and links, admission and the flood a sixth | 24% |
| Handling messages: probes, echoes and checks 6%, bodies 4% | 18% |
| The API, mostly for the follower | 14% |
| Sleeping and waking | 10% |

No function has 3%. Every wake-up finds its code and data cold, so the cost goes with the number of wake-ups, messages and ticks.

## Each change by itself

Three networks of 60 nodes shared five cores at a time, once each. Only the first row was committed.

| Change | Processor time | Why not |
|---|---|---|
| An index of the outbound links. No pass over all links for silence, circuits, lags or reports while there are none (`a06f3032`) | −0.3% | |
| Probes every 180 ms in place of 60 | −9%, and a fifth less overhead | A besieged node would hear its one honest peer every 6 s in place of 2. Below 300 tx/s it already does |
| Ticks every 180 ms in place of 70 to 100 | −8% | A node's word on what it lacks is only as fresh as its last tick. Every timeout would be coarser too |
| Naps of 32 ms in place of 16 | −14% | Delivery took 463 ms at p99 in place of 329 |

All three together would give about 72%, so even they would not reach the aim.

**The driver has no more to give.** A later profile of 100 nodes at 300 tx/s, with call graphs, had 40% of the relay's thread in system calls, 18% in ticks and 15% in handling messages. No part of the driver had over 3% of its own.
What stands in the way is the number of packets, 170 a second at each node, and of ticks.

**My wrong guess** was that the passes over all links were the cost of 32 links. The first pass of a tick pays for the cache misses, and the repair still makes one.
The ticks of the flood's credit, outbox and requests, and the driver's count of its links, also still go through every link. Each is too small to show in the profile.
