# A slow node cannot tell that it is the slow one

**Status:** superseded.

> **Of the first design.** Both remedies on this page, excusing late peers and longer timeouts in a heal, were removed. They can be read at `9419104` and `5b411fa`. [Windows](windows.md) took their place.

- **The problem.** A node that is short of CPU reads its peers' answers late. It timed them out, asked others, read both copies, and fell further behind.
  Among [10,028 real nodes](fleet-runs.md#ten-thousand-nodes-at-the-full-rate), that cost the slow ones 36 to 51 B of duplicates for each transaction.
- **The choice.** None. Several forms of "wait longer when the fault seems to be ours" helped the slow node, and each was withdrawn.
- **The number.** The most careful of them let hostile upstream peers delay a node by 17.2 s at p99, against 2.5 s without it.
- **The lesson.** All that a node learns of its own slowness from its peers, its peers can fake. A timeout for each request is also renewed by each new peer.
  This is one of the findings that led to [the second design](second-design.md).

## Inferring overload from peers

With `--starved`, a share of simulated nodes can read only 80 to 130% of the load. Each row is one run of

    tidewire-lab sim scenarios/fleet-peak.toml --seed 1 --nodes 300 --rate 3000 --set 'fault=[]' --processor-wait 30ms --starved 0.1

| Evidence that the node itself is slow | Its response | Last node, p50 / p99 | Listeners, B |
|---|---|---|---|
| None | None. The run ends incomplete | 16.6 / 25.9 s | 19.8 |
| A timed-out answer arrives before its replacement | No timeouts for 10 s | 9.0 / 16.5 s | 12.7 |
| | None for as long as it stays late | 7.6 / 16.6 s | 12.1 |
| | And it keeps late upstream peers | 7.1 / 10.0 s | 11.4 |
| The replacement is late too, and all duplicates | No timeouts | 8.6 / 15.2 s | 12.3 |
| | And it keeps its upstream peers while both are late | 8.5 / 15.1 s | 11.9 |
| | And it keeps them regardless (`cbc380b`) | 8.0 / 10.5 s | 11.8 |

One peer can produce the first kind of evidence at will, so I took the second. A sign that no peer supplies, that the event loop never rests, would miss a thin downlink, and was not built.

## <a id="a-mistake"></a>Four ways to fake it

**1. Send slowly.** I wrote that none of our attackers could, since six runs with 30% hostile listeners had not moved. But slow senders that hold most of a node's links trigger the test by accident.

| What an overloaded node excuses | The run above, p99 | Besieged by slow senders: p99 on four seeds, s |
|---|---|---|
| Nothing | 25.9 s | 13.0, 3.5, 10.5, 4.1 |
| Everything (`cbc380b`) | 10.5 s | 25.2, 39.6, 30.3, 38.7 |
| Everything for 5 s, while half of what is announced arrives | never | 11.8, 12.5, 17.7, 21.9 |
| It judges by throughput in place of age (`4c70a57`) | 11.1 s | 15.3, 5.6, 10.9, 10.9 |
| The same, while half arrives | 15.9 s | 9.9, 5.0, 7.0, 12.3 |
| Only a peer that sends 256 kB a second (`152db60`) | 15.7 s | 13.0, 3.5, 10.5, 4.1 |

The first row also showed that such a siege broke the promise of 10 s with no remedy at all.

**2. Be both late peers.** One inbound stranger could send the first late answer, and also be the peer that was asked in its place. The test then needed two outbound peers.

**3. Send just 256 kB a second,** a tenth of the peak. I believed that every request ended after 5 s, and the threat model said so. But an excused peer kept its rank, so no other was asked.

| A wait is excused for | Longest delay by such peers | The run above, seeds 1 to 3: p99, s | Duplicates, B |
|---|---|---|---|
| Ever | 25.7 s | 14.9, 10.4, 13.4 | 0.8, 0.6, 0.3 |
| 5 s | 10.1 s | 18.0, 14.7, 15.2 | 1.0, 0.6, 0.3 |
| 4 s (`9419104`) | 8.0 s | 18.5, 15.3, 18.2 | 1.3, 0.8, 0.4 |
| 3 s | 6.4 s | 19.3, 15.5, 18.8 | 1.8, 1.2, 0.8 |
| Never | 2.3 s | Not complete by the end | 4.0, 3.3, 3.2 |
| Ever, but late peers are replaced as usual | | Not complete, 15.0, 15.4 | 1.7, 0.9, 0.8 |

**4. Answer just in time, and leave out one body in ten.** The 4 s began again for the next request. A reviewer found this in twenty minutes, and it gave the 17.2 s.

## Why it went

In a heal every node is short of CPU, and there the rule had seemed to halve duplicates. These are real nodes. Two, three or four runs shared the machine at a time, on eight cores each, so compare only within a group:

    tidewire-lab testnet scenarios/fleet-partition.toml --nodes 100 --seed 1 --rate 1800 --duration 88s \
        --set 'fault.0.lasting="60s"' --set 'drain="8s"' --data-dir /dev/shm

| | Healed in, s | Bytes received for each byte gained (limit 1.1) | New transactions, p99, s (limit 10) | Duplicates, B |
|---|---|---|---|---|
| *Two at a time:* no excuse | 33.2, 31.0 | 1.197, 1.116 | 12.2, 10.7 | 14.3, 5.0 |
| Excusing everything | 32.0, 31.2 | 1.062, 1.062 | 9.4, 8.1 | 1.8, 1.5 |
| *Four at a time:* no excuse | not by the end | 1.164 | 14.4 | 9.7 |
| By throughput | 32.8 | 1.104 | 13.5 | 3.7 |
| `152db60` | 32.4, 32.8 | 1.110, 1.111 | 13.3, 11.5 | 4.0, 5.1 |
| *Three at a time, seeds 1 to 3:* no excuse | 29.6, 28.4, 32.1 | 1.19, 1.26, 1.20 | 13.6, 13.8, 16.0 | 7.0, 7.2, 10.0 |
| For 2 s | 29.4, 33.6, 28.4 | 1.14, 1.26, 1.15 | 12.0, 18.6, 12.6 | 4.1, 8.1, 4.4 |
| For 4 s | 20.7, 32.4, 27.1 | 1.07, 1.22, 1.22 | 7.3, 20.1, 12.9 | 1.1, 10.4, 5.0 |

The bounded form had both the best run and the worst. Tidewire promises 10 s to a node with hostile peers, and nothing to one that is too slow, so `2ea222c` removed it.

## <a id="patience-in-a-heal"></a>Longer timeouts in a heal

The second remedy needed no evidence: a node that is catching up simply waits longer. This is the same heal at 1,600 tx/s, as means and ranges of eight runs.

| | Duplicates, B | Bytes for each gained | Healed in, s |
|---|---|---|---|
| As it was | 3.6 (0.9 to 5.9) | 1.16 (1.07 to 1.26) | 21.6 |
| All timeouts doubled. Not committed | 1.0 (0.4 to 2.1) | 1.11 (1.06 to 1.22) | 22.1 |
| As it was, beside the next | 4.0 (1.8 to 6.5) | 1.18 (1.11 to 1.26) | 21.1 |
| 1.5 s more for outbound peers, in the flood only (`5b411fa`) | 1.5 (0.7 to 3.1) | 1.12 (1.07 to 1.16) | 20.8 |

The gain was real, and sixteen simulated sieges showed no harm. [A reviewer ran thirty](../changed-tests.md#longer-timeouts-while-catching-up), of which six broke the 10 s, where one had. So that went too.

## Not explained

- Sixty healthy nodes of the large run each ended one transaction short. Late children were arriving until 38 s of its 41, and such misses took up to 11.8 s in the simulator, so I infer that the run ended before the repair did.
- At 32 links the whole flood slowed. With 60 of 1,200 simulated nodes starved, it stayed at 0.95 s. I suspect the tunnels between the machines.
