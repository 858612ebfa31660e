# One verdict from many machines

**The problem.** The checker of one machine is told of every admission at every node, and keeps a bit for each. On 10,000
nodes at 7,000 tx/s that is 70 million lines a second. The machines are to have no coordinator, leave 200 kB each, and
spend their cores on nodes. And still every accepted transaction has to be checked on every node.

## What is owed

Equal digests show only that nodes agree. They would also agree if all had lost the same transaction, so the digests must
be held against the OKs, which are spread over all machines. These options were only reasoned about:

- *Ship the accepted IDs.* 40 B each: the busiest machine's would be megabytes.
- *Sum hashes of accepted IDs, and compare with sums over a node's list.* Small, but a transaction that was never answered
  may spread all the same. One of those spoils the sum, and a spoilt sum does not say what is missing.
- *Give each machine a load of its own.* Then no child has its parent on another machine, and the simulator's load differs.
- **Let every machine make the whole load from the seed.** Chosen. A transaction is then a small number, an OK is a sign in
  a string that packs to nearly nothing, and what a node holds is the short list of what it lacks.

The last seems wasteful, since a machine of 250 throws away nearly all that it makes. But the merge of a 10,000-node
scenario, which makes and records 175,000 transactions, took 0.44 s of CPU in all: under 2% of a core while the load runs.

The merge feeds the records to the ordinary checker, so backlog, fresh and ordinary arrivals are told apart by the same
code. A machine cannot do that itself, as it does not know when a transaction was accepted elsewhere. It gives the last
arrival among each group of its nodes that the faults treat alike, which is usually one group.

## Where the proxy goes

This is now `--emulate`. The usual way has [no proxy](fleet-real-network.md).

A cap belongs to a node, and a link has two. To enforce both exactly, a link would pass through a proxy at each end, and
the proxy is a large part of the harness. So it passes only the dialler's, and a listener's cap, which is the loose one,
is checked afterwards in place of being enforced across machines. The kernel's own shaping would need no proxy, but needs
root. Neither alternative was built.

That choice cost the check of durability. On one machine a restarted node is kept from its peers until it has been asked
what it has. Here its peers come in through other machines' proxies, and could hand back what it lost before anyone looks.
The log gives it away, though: what was fetched again was admitted after the restart. A test moves a crashed machine's
folders aside, lets the peers refill them, and expects `durable` to be broken.

## Overhead without a full stream

Overhead is 7 B in 407, so the bytes admitted must be known to a part in a thousand, and a sample cannot give that. They
are known exactly before the load and after the digests. So overhead is taken over the whole run. Two pairs of runs, each
pair at the same time on one machine, show what that does
(`scenarios/fleet-peak.toml --nodes 12 --rate 1500 --outbound 3 --seed 5 --set fault=[] --set load.submitters=0.1`):

| | `testnet` | `fleet`, one host |
|---|---|---|
| Overhead, B | 7.03, 6.94 | 7.26, 7.17 |
| Last node at p99, ms | 510, 632 | 501, 816 (machine overloaded) |
| The harness, cores | 0.22, 0.23 | 0.23, 0.23 |

I expected the fleet's harness to be the cheaper even here, and it is not. With 12 nodes at this rate one transaction in 12
is timed, body and all, and the one machine has all the clients. At 7,000 tx/s it is one in 56 or fewer, and a machine of 250
has a small part of the clients. What it saves there was not measured.

## Mistakes

- A holding too far from the load to name was first a plain failure. One machine run alone out of 500 showed that up: its
  nodes had all that was accepted, and lacked 160,000 that nobody had sent. It is now no pass and no failure.
- The figure for headers vanished from any run with an outage, because it was worked out from the overhead.
- The partition's scenario first stopped the load 18 s into the heal, which would have flattered it. The drain was 12 s,
  too near the 7 to 9 s that [the slowest transaction](short-ids.md#widths) takes. Both were changed before any run on
  separate machines.

## What four machines taught, and what 250 would have

- **A digest is no snapshot.** Fourteen nodes that were still catching up were accused of lying. Now one is a liar only if it has
  gained nothing since, and is otherwise judged by its own list.
- **Four holdings were too few** after an outage. What was never sent is lacking everywhere, and was named again for each. Now each
  is a difference from the one before.
- **`healed` went by stamps**, so clients could not have wrong clocks. It now goes by where each log ended.
- **A heal fills a listener's cap**, so checking it afterwards voids the runs that matter. The second proxy is now there on request
  (`--gates`). In a partition of 20 nodes on three loopback hosts, the busiest listener then used 101.4% of its cap by its own
  counters, which include what is still in buffers.
- Found by reading: one late answer about the clock made all the rest seem a second late, and one missing machine or unlisted node
  took every figure for overhead with it. Buffers of 64 kB would hold a link to 25 Mbit/s at a real round trip of 20 ms, so between
  machines they are 256 kB. That is arithmetic, and was not measured.

`tidewire-lab sim scenarios/fleet-peak.toml --seed 1 --rate 20 --set network.seeds=3400 --warm-up 1s --duration 13s` had all links of
10,000 nodes up in 4.75 s at p99 and 7.5 s at worst, so the lead went from 8 s to 12. One real result of `fleet-partition.toml`, padded
by a script with bytes for 1,700 nodes and 20,000 lacking, took 76 kB, and 250 of those merged in 8.4 s and 420 MB.

## What sixteen machines taught

- **The steady load fits five nodes to a core, and a heal at the full rate does not.** The nodes themselves take 1.6 cores of eight, by the
  harness's count. The rest of the 70% is the proxy, the tunnels, the disk and the host's own share. So the partition runs at 3,000 tx/s there.
- **The fleet is the better place for a heal of 100 nodes.** On one machine its time is that of the machine. Two runs side by side on sixteen
  machines, with the list of hosts rotated for one of them, took 200 s for both, and found two faults that saturation had hidden:
  [the small side's slow start](healing.md#the-small-side), and what `partition-crowded.toml` does at 32 links.
- **A cut from outside has to be timed by the start of the load.** My first came 4 s late, and `apart` rightly broke.
- **The notes of a run in progress can be 45 MB** on a machine that has most of the clients. Gather results only when a run has ended.

## What 132 machines taught

No more could be had, so the size and the rate were run apart: 5,280 nodes at 7,000 tx/s, and 10,032 at 3,000. The harness needed no change. Both were complete,
and both [missed the aims](../docs/results.md#on-several-machines) that 640 nodes had met with ease. I had expected only the median to grow.

- **The tail grew faster than the median.** At 5,280 nodes nine transactions in ten were everywhere in 3.3 s, and the hundredth took 5.7. The time is that of the last
  node, so the more nodes there are, the more transactions are missed by some one of them and wait for the repair. That is my reading of the shape, and was not traced.
- **The repair and the feeds are less at rest.** From 640 nodes to 5,280, the share that the repair brought went from 0.10% to 0.34%, and feeds replaced from 0.4 for each
  node to 5, in 25 s. Sketches went from 0.09 B to 0.51, and announcements from 4.55 to 5.26. The replacements look like the cause, since each leaves a gap, and
  are where I would begin. The simulator has the repair bring a tenth as much at that size, so the cause may be machines that are slow at times, which it lacks. [It was](stragglers.md).
- **76 nodes to a machine leave nothing for a heal**, even at 2,000 tx/s. That run says little about the protocol.

## Two runs that mixed

Two runs were made in a row, on the same hosts and ports. Three slow machines were still finishing the first when the others began the second.
Their old nodes linked to the new ones and poured the first run's transactions into the second, which voided it. Every run had used the usual
network name, so no node could know better. Each run now has its own, made from the start time, which all machines share and a restarted one is
given again. A test leaves one machine of three in an earlier run: without the name, `bodies` was broken 460 times.

## What 218 machines taught

The rehearsal on 16 passed the peak with its busiest machine at 85%. The full run, packed the same, [failed](../docs/results.md#ten-thousand-nodes-at-the-full-rate).

- **Pack for the slowest machine in two hundred, not in sixteen.** The median machine was 77% busy. Three could not carry their 46 nodes: the same three in each run, whose nodes
  took a fifth to two fifths more CPU and fell up to 17 s behind at 8 links. The time is that of the last node, so they set every percentile. I had chosen 46 to fit the run into the time that could be had.
- **A starved node digs itself in.** It reads late, takes its feeds for stalled, and asks others for the same: 36 to 51 B of duplicates for each transaction. What it then has no room to
  request, it must get by trades, which cost more. It should not give a request up for a peer that is just as late. [That was built, and removed again](slow-nodes.md).
- **A starved node also sat on what it had accepted.** Node 3430 was back from a kill at 16 s, and said OK to a transaction with no parents that was made at 16.9 s. At 41 s no listed node had it. The node itself
  was 11,000 behind and was not listed, so nothing shows that it still did. Why it did not get out was not traced, but [four ways have since been found and closed](custody.md).
- **At 32 links the healthy machines slowed down too**, from 2.3 s to 5.4 at the median over the 25 s, with a dozen machines in trouble. At 8 links they held at 2.9. I do not know why. Informants
  [explain a part](stragglers.md#informants-again) at most, and the counters could not tell those from other changes of feed. Now they can. Starving 11 of 220 nodes on one machine slowed the rest by two fifths.
- **I ran the three scenarios back to back, on the same ports.** The slow machines were still listing their nodes when the partition's run began, and poured the last run's transactions into it. That voided it.

What I would do next is run the 10,000 at about 2,500 tx/s, with a pause between scenarios, to see the protocol at that size with no machine behind. The full rate needs about 35 nodes to a machine of this kind, by the
slowest one's pace, and so 290 machines; or a short trial on each, to leave out the slowest.

## What 152 machines taught

That is what was run, and [it kept every promise](../docs/results.md#ten-thousand-nodes) that it put to the test.

- **Choosing the rate.** By the rehearsals, a node takes 0.59% of a machine, and 0.147% more for each 1,000 tx/s. So at these rates most of the cost is in being there, with 32 links to keep. There were machines for 66 nodes each, which at
  3,000 tx/s makes 68%. The median machine came to 67 and 69%, and the busiest to 89%.
- **A trial of three seconds** on each machine, before the run, left out the four slowest. None of the rest fell behind.
- **No partition.** The time that could be had was enough for the two runs of the peak or for one partition. At 75 nodes to a machine the rehearsal's heal had taken 42.6 s at 2,000 tx/s, with every core full, so I expected it to measure the machines. A later one at 66 healed in 23.8 s, so that may have been too gloomy.
- **Overhead is for a rate.** I had kept the aims of 12 B and 15% in the scenario, though probes cost the same at any rate. The rehearsals had already missed each once, and the run missed both.
- **32 links are slower than 8 on the machines, and not in the simulator:** 3.2 s at the median against 2.7, where it has 2.4 and 2.5. The run at 32 had the kills, but so had the prediction. The tunnels between machines carry four times the
  connections, which is my suspicion still. It was not traced.

## Every run

The runs on separate machines are in [the results](../docs/results.md#on-several-machines). Those below came first, on one shared
machine, at idle priority beside other work, as four hosts. They show that the tools work,
and nothing about speed. All used a RAM disk, and all but the second and third have 24 nodes and 1,000 tx/s. The *namespaces* were
four network namespaces at an MTU of 1,500, on two bridges whose cable could be pulled. The *outage* there was SIGKILL to a
harness and its nodes, which keeps what they had not synced. The limit of 12 B is meant for 7,000 tx/s.

| Hosts | Scenario | Outcome | Figures |
|---|---|---|---|
| Playbook, loopback | `fleet-peak`, 6 links | fail: `overhead` | Listeners 17.0 B, all 11.8; `testnet` gave 16.3 and 11.1. A try before it failed to find Python |
| Playbook, loopback | `default` | overloaded | No verdict broken |
| One of 500 | `fleet-peak`, 10,000 nodes | incomplete | 499 machines missing, as they were |
| Namespaces | `fleet-outage`, 6 links | overloaded | Nothing lost; p99 20.8 s and 72% `busy`, with the harness up to 0.9 s late |
| Namespaces | `fleet-peak`, 8 links | overloaded | p99 5.4 s; listeners 17.7 B |
| Namespaces | `fleet-peak`, 32 links, a kill | fail: `overhead` | p99 1.05 s; listeners 16.8 B, all 11.6, and 30.9 B of headers |
| Namespaces | `fleet-partition` | pass | Healed in 8.5 s; 1.039 bytes for each gained |
| Namespaces | `fleet-outage` | overloaded | No verdict broken. Caught up 4.0 s after the outage, and 9.2 s after the real cut |

Results were 11 to 48 kB. On 250 machines each also counts bytes for some 1,300 other machines' listeners, which by
reckoning brings a partition's result to about 80 kB.
