# A node that is too slow

**Both remedies that this entry describes were removed**, since attackers could use them. They are in `9419104` and `5b411fa`, and [the reasons](#why-it-went) are below.

**The problem.** Among [10,028 real nodes](fleet.md#what-218-machines-taught), those of three machines could take in about 6,000 transactions a second of 7,000. They should have fallen
a seventh behind, and fell much further, with 36 to 51 B of duplicates for each transaction. Sixty other nodes each ended one transaction short, and at 32 links the whole flood slowed.
A fourth finding has [its own entry](custody.md). The simulator could show none of this, since its nodes never fell behind. With `--starved`, a share of them can read only 80 to 130% of the load.

    tidewire-lab sim scenarios/fleet-peak.toml --seed 1 --nodes 300 --rate 3000 --set 'fault=[]' --processor-wait 30ms --starved 0.1

## Digging in

A node that reads late sees late peers. After a second it gives a request up and asks the other feed, but the first bodies were only lying in its own buffers. So it reads both, and is later still.
It also replaces a feed about once a second, so that neither stays long enough to show that both are late, which was the only sign of congestion that it knew.

It cannot simply be more patient, because [a hostile feed](hostile-peers.md) is late in just the same way. It needs a proof that the fault is its own. One run each, with switches unless a commit is named:

| | Last node, p50 / p99 | Listeners, B | Complete at the end |
|---|---|---|---|
| Before | 16.6 / 25.9 s | 19.8 | No |
| Proof: what was given up arrives before its replacement. No request is given up for 10 s | 9.0 / 16.5 s | 12.7 | Yes |
| And for as long as it stays late | 7.6 / 16.6 s | 12.1 | Yes |
| And feeds are not replaced for being late | 7.1 / 10.0 s | 11.4 | Yes |
| Proof: the replacement is late too, and all duplicates. Feeds are replaced as before | 8.6 / 15.2 s | 12.3 | Yes |
| The same, but feeds are kept while both are late | 8.5 / 15.1 s | 11.9 | Yes |
| The same, but feeds are kept (`cbc380b`) | 8.0 / 10.5 s | 11.8 | Yes |

The first proof comes a second sooner and does a little better. But one peer can give it at will, by trickling on after the node has given up. The second takes two, so I took that, and called such a node *swamped*.

The driver could instead say when it never rests. That is hard to fake, but it misses a thin downlink, and a busy machine under attack would show both signs. It was not built.

## A mistake

I wrote that none of our attackers could stage the proof, since six runs with three listeners in ten hostile had not moved. Then a real `siege.toml` broke `complete` and `chosen`, which the old code had just kept.
**Tricklers stage it without trying**, once they hold nearly all of a node's links, and the node then waited for them for 30 s at a time.

| What a swamped node excuses | The run above, p99 | Siege by tricklers, p99 on each seed, s |
|---|---|---|
| Nothing, as before | 25.9 s | 13.0, 3.5, 10.5, 4.1 |
| Everything (`cbc380b`) | 10.5 s | 25.2, 39.6, 30.3, 38.7 |
| Everything for 5 s, while the flood brings half of what is announced | never | 11.8, 12.5, 17.7, 21.9 |
| It judges by pace in place of age, as for a backlog (`4c70a57`) | 11.1 s | 15.3, 5.6, 10.9, 10.9 |
| The same, while the flood brings half | 15.9 s | 9.9, 5.0, 7.0, 12.3 |
| Only a peer that is keeping the pace, 256 kB a second (`152db60`) | 15.7 s | 13.0, 3.5, 10.5, 4.1 |

The siege is that of `tricklers_cannot_make_a_node_take_itself_for_the_slow_one_and_wait`. Judging by pace was better for the slow node, but `siege.toml` cut to 40 nodes missed 10 s with it on two seeds of seven, and on none
before. I chose the one that gives tricklers nothing. Its price is that it does little below about 2,000 tx/s, where no peer has that much to send.

The table also shows something that I had not known: **so small a siege by tricklers alone breaks the 10 s on some seeds**, with or without any of this. They pass for congestion, which doubles the node's patience. That is my reading, and it is not mended.

## Two more

**The proof did not take two.** A reviewer showed one inbound stranger giving it alone, as its own fallback. Now it takes two different outbound peers.

**And keeping the pace is not keeping up.** 256 kB a second is a tenth of the peak. I believed that a request was given up after 5 s whatever happened, and said so in the threat model. But no test failed without that rule, and
the story that I wrote for it showed why: a feed that is excused keeps the highest rank, so no peer outbids it, and two late feeds pass for congestion. They held a node up for 25.7 s.

The second column is the story of dawdling feeds in `stories/pressure.rs`, run for a minute. The third is the run at the top, with seeds 1 to 3.

| A wait is excused for | Longest hold-up by such feeds | Starved nodes: last node, p99, s | Their network's duplicates, B |
|---|---|---|---|
| Ever | 25.7 s | 14.9, 10.4, 13.4 | 0.8, 0.6, 0.3 |
| 5 s | 10.1 s | 18.0, 14.7, 15.2 | 1.0, 0.6, 0.3 |
| 4 s (`9419104`) | 8.0 s | 18.5, 15.3, 18.2 | 1.3, 0.8, 0.4 |
| 3 s | 6.4 s | 19.3, 15.5, 18.8 | 1.8, 1.2, 0.8 |
| Never | 2.3 s | Not complete by the end | 4.0, 3.3, 3.2 |
| Ever, but late feeds yield and are replaced as usual | | Not complete, 15.0, 15.4 | 1.7, 0.9, 0.8 |

I took four seconds, as the most that kept the promise of ten against such feeds.

## In a heal

It matters there too, since every node is short of CPU at once. I had not expected that. Real nodes, side by side on eight cores each:

    tidewire-lab testnet scenarios/fleet-partition.toml --nodes 100 --seed 1 --rate 1800 --duration 88s \
        --set 'fault.0.lasting="60s"' --set 'drain="8s"' --data-dir /dev/shm

| | Healed in, s | Bytes for each gained (limit 1.1) | Fresh, p99, s (limit 10) | Duplicates, B |
|---|---|---|---|---|
| Two at a time, twice: before | 33.2, 31.0 | 1.197, 1.116 | 12.2, 10.7 | 14.3, 5.0 |
| Excusing everything | 32.0, 31.2 | 1.062, 1.062 | 9.4, 8.1 | 1.8, 1.5 |
| Four at a time: before | not by the end | 1.164 | 14.4 | 9.7 |
| Judging by pace | 32.8 | 1.104 | 13.5 | 3.7 |
| **By `152db60`** | 32.4, 32.8 | 1.110, 1.111 | 13.3, 11.5 | 4.0, 5.1 |

So that halves the duplicates, and the unsafe one did better still. None makes the heal much quicker.

## Why it went

The next reviewer needed twenty minutes for a fourth way. The four seconds were for each request, not for each transaction: feeds that answer just in time, and leave one body in ten out, are excused afresh for the
fallback. That took **17.2 s** at p99, where a node with no such excuse takes 2.5. There was a patch, but the same fault was behind all four. All that the node knew of its own slowness came from its peers, so its peers could arrange it.

So I asked again what it buys on real processes. The heal above, with seeds 1 to 3, three at a time, and each build once on each set of cores:

| A wait is excused for | Healed in, s | Bytes for each gained | Fresh, p99, s | Duplicates, B |
|---|---|---|---|---|
| Never | 29.6, 28.4, 32.1 | 1.19, 1.26, 1.20 | 13.6, 13.8, 16.0 | 7.0, 7.2, 10.0 |
| 2 s | 29.4, 33.6, 28.4 | 1.14, 1.26, 1.15 | 12.0, 18.6, 12.6 | 4.1, 8.1, 4.4 |
| 4 s | 20.7, 32.4, 27.1 | 1.07, 1.22, 1.22 | 7.3, 20.1, 12.9 | 1.1, 10.4, 5.0 |

There may be a gain in that, but it has the best run and the worst, and all but one of the nine broke `storm` and `fresh`. In [the run of 10,000](../docs/results.md#ten-thousand-nodes) with no machine behind, there were two spells in all.
A node that is too slow has been promised nothing, and one with hostile feeds has, so it went (`2ea222c`).

**A starved node therefore still digs itself in**, as in the first row of the first table. It loses nothing, and catches up when the load falls. What I would try next is a sign that no peer supplies: that the driver has not rested for a second.

## Patience in a heal

The next rehearsal, of 1,056 nodes on full machines, broke `storm` with 1.170 at its worst node. So I tried something that asks for no proof and excuses nobody: a node that is catching up just waits longer before it gives a request up.
It is the heal above at 1,600 tx/s, with seeds 1 to 4, each run twice by each build, four at a time. The figures are means, with the range.

| | Duplicates, B | Bytes for each gained | Healed in, s |
|---|---|---|---|
| As it is | 3.6 (0.9 to 5.9) | 1.16 (1.07 to 1.26) | 21.6 |
| Twice the patience with every peer, for exchanges too. Not committed | 1.0 (0.4 to 2.1) | 1.11 (1.06 to 1.22) | 22.1 |
| As it is, beside the next | 4.0 (1.8 to 6.5) | 1.18 (1.11 to 1.26) | 21.1 |
| 1.5 s more with outbound peers, for the flood only (`5b411fa`) | 1.5 (0.7 to 3.1) | 1.12 (1.07 to 1.16) | 20.8 |

That gain is real. I reasoned that attackers got nothing from it that they could not have by passing for congestion, and sixteen simulated sieges seemed to agree. [A reviewer ran more](audit-of-promises.md#attackers-can-use-that-patience):
six in thirty broke the 10 s, where one had. It was the same fault again, since each peer that is asked in turn gets the patience afresh. So that went too.

The two ills have one root, which is that a node asks one peer at a time and has only a timer to judge it by. A longer timer costs time under attack, and a shorter one bytes in a heal. I would next give the *transaction* a budget of waiting, rather than
the request: long for the first peer, and once two have failed, ask several at once. That might also mend the slow start of a siege. It has not been tried.

## The sixty

I had suspected the rule for [stragglers](stragglers.md). The record says otherwise. About 130 transactions were lacking somewhere, each at one to four nodes, and children of the slow nodes' transactions were still
landing everywhere until 38 s, in a run that ended at 41. Such a child comes into a slice whose short IDs are still remembered. If its [twin](short-ids.md) came from a feed that has since been replaced, it is missed, and
until the flood is done with it, it is [held back](wrong-clocks.md) from counts. With late transactions, 16-bit short IDs and feeds that change every 20 s, 250 simulated nodes had about four such misses each,
and the slowest transaction took 11.8 s. So I take it that the run ended before the repair did. That is an inference, and I changed nothing for it but the cause of the late children.

## The slower flood

**The simulator does not reproduce it.** With 60 of 1,200 nodes starved, the rest got the flood at a mean age of 0.95 s from first to last. On the machines it grew from the first second, before any node was far behind.
So I suspect the tunnels between them, whose delay no figure of ours showed.
