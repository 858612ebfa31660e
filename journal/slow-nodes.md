# A node that is too slow

**The problem.** Among [10,028 real nodes](fleet.md#what-218-machines-taught), those of three machines could take in about 6,000 transactions a second of 7,000. They should have fallen
a seventh behind, and fell much further, with 36 to 51 B of duplicates for each transaction. Sixty other nodes each ended one transaction short, and at 32 links the whole flood slowed.
A fourth finding has [its own entry](custody.md). The simulator could show none of this, since its nodes never fell behind. With `--starved`, a share of them can read only 80 to 130% of the load.

    tidewire sim scenarios/fleet-peak.toml --seed 1 --nodes 300 --rate 3000 --set 'fault=[]' --processor-wait 30ms --starved 0.1

## Digging in

A node that reads late sees late peers. After a second it gives a request up and asks the other feed, but the first bodies were only lying in its own buffers. So it reads both, and is later still.
It also replaces a feed about once a second, so that neither stays long enough to show that both are late, which was the only sign of congestion that it knew.

It cannot simply be more patient, because [a hostile feed](hostile-peers.md) is late in just the same way. It needs a proof that the fault is its own. One run each, with switches that were not committed:

| | Last node, p50 / p99 | Listeners, B | Complete at the end |
|---|---|---|---|
| Before | 16.6 / 25.9 s | 19.8 | No |
| Proof: what was given up arrives before its replacement. No request is given up for 10 s | 9.0 / 16.5 s | 12.7 | Yes |
| And for as long as it stays late | 7.6 / 16.6 s | 12.1 | Yes |
| And feeds are not replaced for being late | 7.1 / 10.0 s | 11.4 | Yes |
| Proof: the replacement is late too, and all duplicates. Feeds are replaced as before | 8.6 / 15.2 s | 12.3 | Yes |
| The same, but feeds are kept while both are late | 8.5 / 15.1 s | 11.9 | Yes |
| **The same, but feeds are kept** | 8.0 / 10.5 s | 11.8 | Yes |

The first proof comes a second sooner and does a little better. But one peer can give it at will, by trickling on after the node has given up. The second takes two, of which the node chose the
better, so I took that. I expected keeping feeds only while both are late to be as good and safer. It gained nothing, probably because the feed that announces second is asked for little, and so is seldom late.

The driver could instead say when it never rests. That cannot be faked, but it misses a thin downlink, and on those machines the tunnels were starved as much as the nodes. It was not built.

Two colluding peers can have a node keep late feeds for 30 s at a time. The proof itself costs the first of them its place, and a feed that announces too little is still replaced. No attacker of ours does this. In six simulated runs of those that we
have, p99 moved by −0.2 to +0.2 s.

**It matters most in a heal**, where every node is short of CPU at once. I had not expected that. Real nodes, two runs side by side on eight cores each, and then with the cores swapped:

    tidewire testnet scenarios/fleet-partition.toml --nodes 100 --seed 1 --rate 1800 --duration 88s \
        --set 'fault.0.lasting="60s"' --set 'drain="8s"' --data-dir /dev/shm

| | Healed in, s | Bytes for each gained (limit 1.1) | Fresh, p99, s (limit 10) | Duplicates, B |
|---|---|---|---|---|
| Before (`d26f985`, without relaunches) | 33.2, 31.0 | 1.197, 1.116 | 12.2, 10.7 | 14.3, 5.0 |
| After (`cbc380b`, likewise) | 32.0, 31.2 | 1.062, 1.062 | 9.4, 8.1 | 1.8, 1.5 |

The heal itself is no quicker, and in the first pair neither was complete when the short drain ended.

## The sixty

I had suspected the rule for [stragglers](stragglers.md). The record says otherwise. About 130 transactions were lacking somewhere, each at one to four nodes, and children of the slow nodes' transactions were still
landing everywhere until 38 s, in a run that ended at 41. Such a child comes into a slice whose short IDs are still remembered. If its [twin](short-ids.md) came from a feed that has since been replaced, it is missed, and
until the flood is done with it, it is [held back](wrong-clocks.md) from counts. With late transactions, 16-bit short IDs and feeds that change every 20 s, 250 simulated nodes had about four such misses each,
and the slowest transaction took 11.8 s. So I take it that the run ended before the repair did. That is an inference, and I changed nothing for it but the cause of the late children.

## The slower flood

**The simulator does not reproduce it.** With 60 of 1,200 nodes starved, the rest got the flood at a mean age of 0.95 s from first to last. On the machines it grew from the first second, before any node was far behind.
So I suspect the tunnels between them, whose delay no figure of ours showed.
