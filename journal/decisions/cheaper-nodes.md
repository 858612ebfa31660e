# What the work on speed has gained, and what stands in the way

**Status:** current. It follows [cost-of-the-fixes](cost-of-the-fixes.md#from-030-to-7f5de14d).

- **The problem.** A heal on full cores took 30 to 49 s, and the fixes had made a calm node 6 to 9% dearer than 0.3.0.
- **The choice.** [Nodes heal in step](heals-in-step.md). Less is done for [each link](what-a-link-costs.md), [request](api-cost.md), [payment](surge-250.md), [OK](cost-of-the-pledge.md) and [piece of evidence](cost-of-evidence.md). Those pages have each change's own gain.
- **The numbers.** A heal with chains takes 19 to 23 s, where 0.3.0 takes 27 to 40. A calm node takes 87 to 98% of 0.3.0's processor time. **The aims were 19 s, and 60 to 70%.**

## In turn with 0.3.0

`c97b223f` and `7703d8b8` took turns on a quiet virtual AMD EPYC with 32 cores, on seeds 88101 to 88103. Both had thin LTO, pools in memory, and the later one's harness. No run was overloaded.

    tidewire-lab testnet scenarios/peak.toml --warm-up 5s --duration 15s [--rate 300]
    taskset -c 0-15 tidewire-lab testnet scenarios/wallets-partition.toml --nodes 80 --set network.listening=0.45

| | | 0.3.0 | `7703d8b8` | Aim |
|---|---|---|---|---|
| **The peak** | Processor, µs | 8.26, 8.29, 8.58 | **7.97, 7.19, 8.11** | 5.8 |
| | Delivery at p50, ms | 685, 732, 736 | 720, 755, 733 | |
| | At p99, s | 1.09, 0.93, 1.09 | 1.04, 1.02, 1.02 | No worse |
| | The slowest, s | 1.24, 1.17, 1.25 | **2.38, 2.85,** 1.15 | |
| | Overhead, B | 5.03, 4.56, 4.70 | 4.77, 4.36, 4.59 | No worse |
| | An OK at p50 and p99, ms | 4 and 8 | 4 and 7 to 8 | |
| | The largest node, MB | 67, 67, 68 | 69, 70, 68 | |
| **300 tx/s** | Processor, µs | 60.6, 63.6, 60.6 | **59.4, 57.3, 55.8** | 36 |
| | Delivery at p99, s | 1.08, 1.02, 1.02 | 1.07, 0.99, **1.20** | No worse |
| | Overhead, B | 16.7, 16.6, 16.9 | 16.7, 16.7, 16.6 | No worse |
| **The heal** | The last node, s | 39.8, 30.5, 27.3 | **19.3, 22.5, 23.2** | 19 |
| | Delivery at p99, s | 10.4, 12.0, 7.0 | 3.0, **5.2,** 4.3 | 5 |
| | Overhead, B | 27.4, 20.3, 17.6 | 12.0, 12.8, 12.0 | |
| | Processor, µs | 12.2, 11.6, 11.3 | 10.3, 10.3, 10.2 | |

The later build kept every promise in all three heals, and 0.3.0 in one. The slowest payments at the peak took as long as a repair does, which was not traced.

Three savings in that build were taken back afterwards, since each gave a wrong answer, risked one, or left lasting refusals: a relay's sync of its pledge ([W1860](../bugs/closed/W1860-relay-forgets-how-far-its-pool-had-come.md)), abridged gaps, and [their later saving](cost-of-evidence.md).
So were [the rarer receipts](../bugs/open/T1730-receipts-for-a-heavy-flood.md). **The figures have not been taken again since,** and the heal will have lost a little.

## What stands in the way

| Aim | What stands in the way | The measurement |
|---|---|---|
| 70% at the peak | A third of a node goes on clients' small requests, each of which wakes the API's thread, the relay's and the writer. Gathering them would delay each OK by half a nap | [The API's thread takes 35% less, and the node only 4%](api-cost.md) |
| 60% at 300 tx/s | Wake-ups with cold caches, ticks and probes. Each can be made rarer, at the price of delivery, of late evidence, or of the bound under siege | [23%, 14% and 10% of the relay's thread](what-a-link-costs.md#what-longer-waits-would-save) |
| A heal in 19 s, and uneven or three sides in 25 | The cores are 97% busy, and the live load takes half of them. An admission costs 10 µs, where the roofline is 1.1 | [The table of the heal](heals-in-step.md#where-the-time-goes) |
| 250,000 tx/s | A node that returns fetches 3 million through one lane, and a standby's relay thread is 92 to 96% busy | [One run of six kept every limit](surge-250.md) |

Not built: a node still floods the descendants of a backlog to a peer that is behind. No heal was run on 12 cores.

## A wrong guess

That the savings would add up. Profiles promised 8% from the links, 2 to 7% from evidence, 4% from the API and some more from the pledge and the store. Most were taken on a crowded Xeon, where a cache miss costs more.
On the quiet machine they have together won back the 6 to 9% that the fixes had cost, and about 5% more.
