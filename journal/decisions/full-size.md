# Three questions for 250 machines

**Status:** current.

- **The problem.** The heal of 10,000 nodes [has never been shown in time](ten-thousand.md), the one run of 20,000 was void, and no surge has crossed a large network. A fleet of that size can be afforded about once.
- **The choice.** Rehearse each run's script on 8 and then 16 machines, packed as in the full run, and choose the rates from that.
- **The number.** **[All six full runs failed](#their-outcome). In the last rehearsal only the surge met all its aims,** with 4.1 s at p99. No restarted node lost an OK.
  At 40 nodes a machine the heal did not end at 7,000 tx/s, and took 24 s at 2,500. At 16 it took 20 s at the full rate. At 80, overhead was 6.8 B with 8 links and 11.7 B with 32.

## The questions

One machine cannot answer these: it has too few cores for the nodes, and its network is only two or three hops across. Each run has worldwide round trips, chains and uneven load.

| | Question | Scenario | Yes means |
|---|---|---|---|
| 1 | Do 10,000 nodes heal an even partition of 90 s, at 7,000 tx/s? | `fleet-heal` | `heal` and `healed` within 30 s, no `busy`, and `fresh` within 10 s |
| 2 | Do 20,000 nodes keep the promises at 8 links and at 32, while 1% are killed and a machine loses power? | `fleet-twenty-thousand` | Nothing lost, 3 s at p99, 6 B of overhead, 15% of growth, and 99% of absent IDs and digests answered |
| 3 | Do 500 nodes carry a surge from 20,000 to 100,000 tx/s, while the busiest gateway and a tenth of the listeners lose power? | `fleet-surge` | Nothing lost, and 5 s at p99 from the first submission to the last healthy node |

A rehearsal on 16 machines, packed like the full run, asks something smaller. Do the scripts work on rented machines, whose tunnels cost processor time? How many nodes does such a machine carry in a surge,
and at what rate can its 40 nodes heal? And does any aim fail already at a sixteenth of the size?

## The rehearsals

Each row is one run on VMs of 8 AMD cores, whose traffic goes through tunnels that use those cores. Their speeds differ by up to a factor of two. The heals had their pools on a RAM disk.
The harness calls a run *overloaded* when a machine's cores are full or its nodes' holdings cannot be listed. Such a run counts as a failure here. The raw reports are not in the repository.

### On 8 machines and a spare, at `d7121223`

| Run | Nodes (on a machine) | tx/s | Outcome |
|---|---|---|---|
| 1. No faults | 720 (80) | 3,500 | Passed: p99 1.11 s, 5.61 B, and all 1,089 reads answered. Machines were 65% busy |
| 2. Surge | 32 (4) | 100,000 | **Failed**, overloaded: p99 18.7 s from the OK, 31% `busy`, and 5.6% never accepted |
| 3. Heal | 320 (40) | 7,000 | **Failed**, overloaded: a third of the backlog had come after 49 s, and 43% of answers were `busy` |
| 4. Surge | 16 (2) | 100,000 | **Failed** on machines that were 28% busy: p99 12.9 s from the first submission, 4% `busy`, and 20.6 B |
| 5. 32 links, 6 kills and a loss of power | 640 (80) | 3,500 | **Failed**, overloaded: p99 30.8 s, incomplete 16 s after the load, and 47% of absent IDs answered. No OK was lost in 86 restarts |
| 6. Heal | 320 (40) | 3,500 | **Failed**, overloaded: not healed in 49 s, and 26% `busy`. Without chains or reads, [`5b39aa9` had taken 20.8 s](ten-thousand.md#the-rehearsals) at this packing |

- **Repair fed itself once processor time was short.** In run 3 the relay's thread had 70% of a machine, and its costliest functions kept books: `Keys::add_up` 5.1%, `Pulls::owed_by` 4.8%, `Relay::tick` 3.5% and `Kept::count` 2.6%.
  In run 5 an eighth of the nodes were away for 4 s, and then every machine was full. They sent a million sketches, and a pull brought 16 transactions.
- **In the surge, nodes far from all their peers fell behind before anything had lost power.** They had idle cores, and up to 10 MB unread on one connection of a link, which waited for another that was still in slow start.
  On one machine the proxy hides that, since it has no slow start.

### On 16 machines and a spare, with the stream and the lanes mended

The build was `5c6a10be` with the changes of `9a2c3f52` and `a3aed50d`. It lacked `19655e41` and `ed64852f`, which change how a heal shares links with the flood.

| Run | Nodes (on a machine) | tx/s | Outcome |
|---|---|---|---|
| 11. No faults, on all 17 | 1,360 (80) | 3,500 | **Failed**, with three machines overloaded: incomplete 4 s after the load, and **53% of absent IDs** and 49% of digests answered |
| 12. Heal | 640 (40) | 7,000 | **Failed**, overloaded: **59.5 s**, which was after the run's deadline, with 21% `busy`, and new payments in 53.9 s at p99 |
| 13. Surge | 32 (2) | 100,000 | **Failed:** p99 8.25 s, and 18.9 B. Complete, with no `busy` |
| 14. Surge, on the best 8 | 32 (4) | 100,000 | **Failed:** p99 19.7 s, and 20.8 B. Complete, with no `busy` |
| 15. 32 links, 13 kills and a loss of power | 1,280 (80) | 2,000 | Complete, with one machine overloaded. **Missed** with p99 3.46 s, 10.5 B, 97.1% of absent IDs and 96.0% of digests |
| 16. The same at 8 links | 1,280 (80) | 2,000 | Complete, with one machine overloaded, and p99 2.73 s. **Missed** with 7.3 B, 98.9% and 98.8% |
| 17. Heal | 640 (40) | 2,500 | Healed in 24.5 s, with full cores. **Missed** with 0.2% `busy`, and new payments in 12.7 s |
| 18. Heal | 256 (16) | 7,000 | Healed in 20.7 s, with six machines full and no `busy`. **Missed** with new payments in 10.4 s |
| 19. Surge | 32 (2) | 60,000 | p99 1.84 s, no `busy`, and all reads answered where no fault excuses it. **Missed** with 13.3 B, against 8 |

- **From 8 links to 32,** overhead grew by 32% at listeners and 73% at dial-only nodes. One machine is 6% of these nodes and 0.4% of the full run's, so its loss of power should cost less there.
- **A few starved machines cost the others their 404s.** In run 11 the worst had a third of its time stolen, and its packets were 1.5 s late. Half of all reads in the network went unanswered. Among 250 machines, expect such a one.
- **The surge goes by the machine with most stolen.** In run 13 the median machine was 0.5 s behind, and two with 34 and 42% stolen up to 7 s. In run 14, two of the eight that had been best had 24 and 35% stolen.
- **The heal's profile is now flat:** no function of the node has over 2.5%, and the tunnels take 14%. But half of run 12's 1.1 million sketches failed to decode, and new payments waited 34 s at the median.
- **All three heals also missed** 1.1 bytes for each gained (1.26, 1.14 and 1.11), and answered only 95 to 98% of reads outside the time to heal.

The two fleets took 16 and 41 core-hours.

### On 16 machines and a spare, after the rework

[The heal](one-thing-at-a-time.md), the flood, [readiness](one-cover.md) and [the processor's cost](cache-misses.md) have since been reworked, and measured only on one machine. That has no tunnels, no slow start, and too few cores for 640 nodes.

**Do those gains hold across machines at the full run's packing, and at which rates should the full runs be made?**

**The surge's gains hold. The crowded heal's do not, and a restart at 32 links was slower than before.**
The build was `4e2b3a4e`, which lacks `4f4b94c6`, `6ddd05be`, `e0dbb2cb` and `9698be71`. Each run has the seed of the earlier one beside it, but the machines were rented anew, so small differences mean nothing.
These are all the runs, and none was void. They took 50 core-hours. The slowest machine of run 21 was left out of the rest.

| Run | Nodes (on a machine) | tx/s | Outcome | Before |
|---|---|---|---|---|
| 21. No faults, on all 17 | 1,360 (80) | 3,500 | **Failed**, with two machines overloaded: p99 18.7 s, 42 nodes incomplete 4 s after the load, and 62% of absent IDs and 57% of digests answered | Run 11: 53% and 49% |
| 22. Heal | 640 (40) | 7,000 | **Failed**, overloaded: **not healed** when the run ended, with 16% `busy`, 4.0% never accepted, and new payments in 53.7 s at the median | Run 12: 59.5 s, 21%, 4.9%, 33.9 s |
| 23. Surge | 32 (2) | 100,000 | **Passed:** p99 4.10 s, 6.8 B, no `busy`, all absent IDs and 99.5% of digests | Run 13: 8.25 s, 18.9 B |
| 24. 32 links, 13 kills and a loss of power | 1,280 (80) | 2,000 | Complete, with one machine overloaded. **Missed** with p99 3.38 s, 11.7 B, **79% of absent IDs** and 71% of digests | Run 15: 3.46 s, 10.5 B, 97%, 96% |
| 25. The same at 8 links | 1,280 (80) | 2,000 | Complete, with one machine overloaded, p99 2.86 s, 99.9% and 99.8%. **Missed** with 6.8 B | Run 16: 2.73 s, 98.9%, 98.8%, 7.3 B |
| 26. Heal | 640 (40) | 2,500 | Healed in 24.0 s, with three machines full. **Missed** with 0.06% `busy`, new payments in 18.6 s at p99, and 98.1% of absent IDs | Run 17: 24.5 s, 0.2%, 12.7 s |
| 27. Heal | 256 (16) | 7,000 | Healed in 19.8 s, with no `busy`, new payments in 7.6 s, and over 99% of reads. **Missed** only with 1.12 bytes for each gained, against 1.1 | Run 18: 20.7 s, 10.4 s, 1.11 |
| 28. Run 22 at 8 links | 640 (40) | 7,000 | **Failed**, overloaded: 48.8 s, with 0.04% `busy`, 1.05% never accepted, new payments in 37.8 s, and three nodes incomplete | |
| 29. Run 26, slower | 640 (40) | 1,500 | Healed in 19.8 s, with no machine full. **Missed** with 0.03% `busy`, and new payments in 14.8 s | |
| 30. Run 24, slower | 1,280 (80) | 1,000 | Complete, with one machine overloaded, and p99 2.58 s. **Missed** with 17.1 B, 64% and 59%, 0.16% `busy`, and 1.7% never accepted | |

Runs 22, 26, 28 and 29 received 1.20, 1.13, 1.09 and 1.19 bytes for each gained. Runs 22 and 28 answered 96 to 97% of reads outside the time to heal.

#### What bounds each miss

**The crowded heal now seems to wait for the tunnels, where it used to wait for cores.** This is the median machine, 10 s after the cut's end:

| Run | Cores busy | Unread, MB | Packets a second | Segments resent a second | Probes late, ms |
|---|---|---|---|---|---|
| 12, before the rework | 97% | 38.0 | 22,000 | 76 | 41 |
| 22 | 79% | 1.9 | 26,800 | 3,482 | 178 |
| 28, at 8 links | 79% | 2.1 | 28,300 | 1,350 | 97 |
| 26, at 2,500 tx/s | 84% | 1.0 | 32,000 | 1,788 | 86 |
| 29, at 1,500 | 74% | 0.6 | 33,500 | 831 | 95 |
| 27, with 16 nodes | 88% | 3.2 | 23,400 | 101 | 39 |

- On the two machines sampled in run 26's heal, the tunnel's busiest thread had 92% of a core, and no node's had over 22%. By then each tunnel had dropped about 300,000 packets.
  Run 22 had a quarter of run 12's failed decodes, yet its mean node lacked 53,000 at the deadline, against 8,900. **The old build was not run on these machines, so it is not known whether the build or the tunnels made it slower.**
- **A lower rate does little for new payments.** The first seconds of a heal fill the tunnels at all three rates, with 4,600 to 5,100 segments a second resent.
- **The packets now outlast the heal.** Run 26 had 38,000 to 43,000 a second from its end to the load's, where run 17 had 10,000. Nodes refused 11 times as much of their peers' work, forwarded 34 times as many questions, and got 57% more bytes of fingerprints.
  That points to [the covers and questions](one-cover.md), and was not traced.
- **At 32 links, 80 nodes that restart together starve their machine, even at half the rate.** Its cores were 96 and 99% busy in runs 24 and 30, and it caught up in 23.7 and 28.6 s. That took 11.6 s in run 15, and 4.1 s at 8 links.
  A starved machine [stops the others' 404s](../bugs/open/T180-starved-machines-stop-answers.md), as in run 21, where the worst had 23% stolen and its packets were 1.4 s late. That a lower rate would cure it was a wrong guess.
- **From 8 links to 32, overhead grew by 55% at listeners and 116% at dial-only nodes,** against 32 and 73% before. Of the 4.9 B, fingerprints are 1.3, questions 1.0, transport 0.9 and duplicates 0.6.
  The slow restart is in that figure, and no pair without faults was run to separate it. At 8 links, announcements, framing and transport alone take 5.1 of the 6 B.
- **The surge's duplicates fell from 11.0 B to 0.8.** Part of its gain in time may be luck: no machine had over 12% stolen, where run 13 had two with 34 and 42%.

## The full runs

Rent 256 machines of 8 cores and 32 GB, named `host0` and up: 72 in `america-east`, then 36 in `america-west`, 92 in `europe`, 41 in `asia` and 15 in `america-south`.
Give them the [round trips](../../docs/fleet.md) of those regions, inside each too. Put this folder on each:

```sh
cargo build --release && deploy/fleet/pack.sh target/release target/fleet host 72 36 92 41 15
```

Run each line on all machines, as root. `$HOST` is the machine's name, `$DISK` a folder that a loss of power affects, and `$RESULTS` one that it does not.

```sh
target/fleet/part.sh twenty-thousand 1 $HOST $DISK $RESULTS --nodes 20480 --rate 2000 --duration 10s --set drain=4s --set 'fault=[]'
target/fleet/part.sh heal 2 $HOST ram $RESULTS --leave-out $SLOW --rate 2000
target/fleet/part.sh heal 3 $HOST ram $RESULTS --leave-out $SLOW --nodes 3200
target/fleet/part.sh twenty-thousand 4 $HOST $DISK $RESULTS --leave-out $SLOW --rate 2000 --outbound 8
target/fleet/part.sh twenty-thousand 5 $HOST $DISK $RESULTS --leave-out $SLOW --rate 2000
target/fleet/part.sh surge 6 $HOST $DISK $RESULTS --leave-out $SLOW
target/fleet/part.sh surge 7 $HOST $DISK $RESULTS --leave-out $SLOW --rate 60000
```

- **After each run,** gather every `$RESULTS/*.json.gz` into `all/`, since the next run deletes them. Each was at most 130 kB.
  Then `SLOW=$(tidewire-lab fleet choose --hosts target/fleet/hosts.txt --keep 250 all/*.json.gz)`, with `--keep 200` before run 3.
- **In runs 4 and 5,** wait for `The load begins` in `$RESULTS/tidewire-4.log` or `-5.log`. Take the power of a machine that is not left out 12 s later, and 3 s after that give it the same line again.
  `flock /var/tmp/tidewire-fleet.lock true` waits for a part that runs in the background.
- **Judge** with `tidewire-lab fleet merge all/tidewire-2-*`, and runs 4 and 5 together. Do it while the next run goes on.

| Run | Question | Minutes, as rehearsed | Core-hours, on 2,048 cores |
|---|---|---|---|
| Starting the machines | | | 330 |
| 1 | Which are slow, and does the rate fit? | 1.0 | 35 |
| 2 | 1, on 10,000 nodes at a lower rate | 2.8 | 95 |
| 3 | 1, at 7,000 tx/s on as many as fit | 2.8 | 95 |
| 4 and 5 | 2 | 1.3 each | 90 |
| 6, and 7 if that fails | 3 | 1.5 each | 100 |
| Between runs, a guess | | 0.4 each | 95 |
| All | | 15 | 840 |

Make the surge first, then runs 3 and 4, since they came nearest to their aims. Run 2's rate lies between two that healed in time, but expect it to miss on `busy` and new payments, as both did.
Do not lower run 5's rate. If its restarted machine starves, add the pair at `--nodes 10000 --set fault.0.count=100`, for 90 core-hours more. Neither that nor run 1 at its rate was rehearsed.
To rehearse, pack with `5 2 6 3 1`, keep 16, and add `--nodes 640` to a heal, `--nodes 1280 --set fault.0.count=13` to runs 4 and 5, and `--nodes 32 --set load.gateway_spacing=5` to a surge.

### Their outcome

The answer to all three questions is no. Runs 41 to 46 are lines 1, 6, 3, 4, 2 and 5 above, each made once at `6eadfde7` on 200 to 256 machines. They took 895 core-hours, and line 7 was not run. No restarted node lost an OK.

| Run | Nodes, links, tx/s | Incomplete at the end | Lag at the median machine | Overhead | `busy` | Absent IDs answered |
|---|---|---|---|---|---|---|
| 41. No faults | 20,480, 32, 2,000 | **All** | 5.0 s | 16.4 B | 0.3% | **None** |
| 42. Surge and outage | 500, 6, 100,000 | **One node** | 0.8 s | 7.7 B | 0.02% | **95%** |
| 43. Heal | 3,200, 32, 7,000 | **44 nodes** | 1.0 s | 10.6 B | 0.06% | **95%** |
| 44. Kills and a power loss | 20,000, 8, 2,000 | **39 nodes** | 1.6 s | 8.1 B | 0.06% | **96%** |
| 45. Heal | 10,000, 32, 2,000 | **All** | 9.1 s | 27.4 B | 18% | **71%** |
| 46. Kills and a power loss | 20,000, 32, 2,000 | **All** | 21.9 s | 64.2 B | 35% | **None** |

- **The median machine had 12 to 19% stolen, and the worst over half.** In runs 42 to 44 it was under 2 s behind, and starved ones set the result. The surge's median to the last healthy node was 21 s.
- **At 32 links, 80 nodes a machine collapse.** In runs 41 and 46 the load began after 60 s with machines not yet ready, and 53 and 127 were overloaded. No 404 or digest was given.
- **In run 45, machines were 90 to 110 s behind on payments made during the cut.** So 2,000 tx/s was already too much for them.
- **Wrong guesses.** That 16 machines show the stolen time of 256, and that leaving out six would do. The runs were queued together, so run 41's warning lowered no later rate.
- **Not known:** whether the incomplete nodes would have caught up, the rate that these machines carry, and how `c1710f9c` does on them. 0.1.0 did better among 10,000, so a regression is not excluded.

### The same packing on one machine

These are single runs of `685ff5d1` at 2,000 tx/s, on six cores of a busy machine: 10 nodes a core as in run 46, and 5 as in run 45. No machine lost power. `hosts.txt` has the one line `127.0.0.1`.

    taskset -c 0-5 tidewire-lab fleet run SCENARIO FLAGS --rate 2000 --hosts hosts.txt --index 0 --run N --emulate --data-dir /dev/shm

| N | Scenario and flags | Links for each node | p99 | Overhead | Absent IDs; digests answered |
|---|---|---|---|---|---|
| 8201 | `fleet-twenty-thousand.toml --nodes 60 --set fault.0.count=1` | 21 | 0.82 s | **7.4 B** | 100%; **96%** |
| 8203 | The same, with `--set network.listening=0.6` | 32 | 1.08 s | **9.8 B** | 100%; **98.9%** |
| 8202 | `fleet-heal.toml --nodes 30` | 11 | 0.93 s, and healed in 7.3 s | 9.1 B | **88%; 94%** |

All three were complete, with no `busy`. The harness called the first and the last overloaded. They do not reproduce the failures, and do not show that those are gone: so few nodes give a listener far fewer links,
and [100 nodes on the same cores do collapse](one-budget.md). The full size has not been run again.

## The simulator

It charged nothing for a node's waking with [cold caches](cold-caches.md). `network.idle_cores=0.006` charges for that, and every simulation below has `--seed 1 --set network.idle_cores=0.006`.
The heals are of the second rehearsal's build, and the rest of `c61131c6`.

| Against real runs | Real | Simulated | Without that price |
|---|---|---|---|
| 120 nodes at 7,000 tx/s, µs for each transaction | [5.2 to 5.6](cold-caches.md#another-tenth) | 5.6 | 4.8 |
| The same at 700. The price was fitted to these two | 18.5 to 21.2 | 19.3 | 10.9 |
| Run 1, with `network.cores=0.075` | 1.11 s, 5.6 B, 11.0 µs | 1.61 s, 6.6 B, 8.3 µs | |
| Run 4, with `network.cores=2` | 12.9 s, 20.6 B, 7.0 µs | 2.2 s, 27.0 B, 4.3 µs | |
| Run 12, but on 100 nodes with `network.cores=0.15` | Healed in 59.5 s, new payments in 53.9 s | 48.7 s, 10.7 s | |
| Run 17, likewise | 24.5 s, 12.7 s | 45.1 s, 2.9 s | |

So it is good for bytes to within a third, and rented machines take a third to three quarters more processor time than it charges. **It does not predict the time of a crowded heal or of a surge.** It has no stolen time, no shared cores and no BBR.
Both simulated heals were still accepting children at the deadline, and so were incomplete. In the second, the mean node had nearly all of the backlog after 17 s, and a few took the rest of the time.
A price for each transaction that is caught up, `network.repair_cost`, does not help, since the two heals err in opposite directions. At 4 µs the second never healed. It came with `d793f735`, and was removed.

| Predictions | p99 | Overhead | Its cost, in a development build |
|---|---|---|---|
| `sim-kestrel.toml --nodes 10000` | 1.33 s | 6.0 B | 15 minutes of a core, 14 GB |
| `sim-churn.toml --nodes 2000 --rate 500 --set network.transaction_cost=14` | 1.90 s | Means nothing at that rate | 9 minutes, 3 GB |
| `fleet-surge.toml --nodes 36 --set load.gateway_spacing=5 --set network.cores=2` | 2.49 s from the first submission | 18.2 B | 7 minutes, 7 GB |

[Larger simulations](predictions.md), of up to 60,000 nodes, came later.

## What the harness needed

| Problem | Choice | What else was possible |
|---|---|---|
| One late machine [voided the run of 20,000](ten-thousand.md#the-runs) | The machines wait for each other twice: before they start their nodes, and until those are ready and linked | With only the second wait, the listeners that start first would get most links |
| A cut from outside [came 20 s late](ten-thousand.md#the-runs), and now the start is not known beforehand | With `--shape`, each machine's kernel drops what comes from the other side. In all five heals the machines were cut within 0.1 s of each other, and joined within 0.2 s | Dropping at the sender would tell its kernel. Without root, the cut must still come from outside |
| In an outage the frozen node's kernel went on acknowledging | The same filters silence its ports | |
| A trial did not find the slow machines | `fleet choose` ranks them by their last run: stolen time, busy cores, waiting for the disk, late probes and resent segments | Ranking by how late their nodes were would choose by the result |
| Both gateways, their standby and four fifths of the clients were on one machine | `load.gateway_spacing` | |
| Nobody asked for absent IDs or digests | `load.reads_every`. The limit leaves out nodes that are down or catching up after a fault, and the verdict gives the share of all too | |

A client on another machine does not send again the ancestors that a dead gateway had accepted, as it would on one. That can only count against the nodes.

**At full size,** one machine of 250, run alone with its 80 nodes of 20,000, took 0.08 cores for the harness and made its 875 filters for a cut. With real traffic the harness takes 0.1 to 0.3 cores.
`fleet choose` reads 250 results in 2 s. The merge took 26 s and 370 MB for 250 made-up results in which every node's holding differs, and 5 s and 660 MB for a surge.

**Choosing helps less than hoped,** because stolen time moves. One machine had 1, 11, 24, 7, 12 and 11% stolen in six runs, and another 16, 18, 5, 0, 4 and 8%. It rose with the load in the surge.
So pack with slack, and do not count on the choice.
