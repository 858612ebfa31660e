# A launch that comes to nothing

## The problem

In [the run of 10,028 nodes](fleet.md#what-218-machines-taught) a starved node, a second back from a kill and 11,000 transactions
behind, said OK to one that had reached nobody 24 s later. A submission was announced exactly once. Stories in
`crates/protocol/tests/stories/custody.rs`, with the repair kept out, show four ways in which that loses it:

- the node has no peer yet;
- it reads the requests after the 5 s for which an announcement can be answered;
- the links die between the request and the bodies;
- the requesters give up and cancel.

Which of them struck that node cannot be told from what was recorded. The first fits the timing best.

The repair does find such a transaction in the end. But a peer follows a count higher than its own at once, and a mere difference only
as its budget allows, and a node that is behind counts fewer in every wide stretch. The simulator shows the same tail, below.

## What was built

`flood/custody.rs` keeps each submission until a peer has requested it and has then been heard from, 3 s later or more, without having
cancelled. That costs no bytes. Otherwise the node *relaunches* it, by a Mention to one peer. A full ID cannot be taken for a twin, and a Mention is
now answered even if it is no news, so "I have it" can be told from silence. No message changed its form.

Only reasoned about:

- **Letting go when the parcel is handed to the kernel.** That misses links that die, and a thin line holds seconds' worth.
- **Waiting for a feed to announce it back.** That would also see through a peer that takes a transaction and keeps it to itself. But it needs a look
  at every short ID that comes, and a feed that had it from this node never says so.
- **An acknowledgement.** A new message, and bytes on every sound link.

## What it does

Node 0 comes back from a kill with a line that carries a third of the load, or a thirteenth, and takes 50 payments a second.

    tidewire-lab sim scenarios/peak.toml --nodes 40 --outbound 8 --rate 2000 --duration 45s --seed 1 --set load.skew=0 \
        --set 'fault=[{kind="kill",lasting="4s",share=0.025},{kind="slow-line",lasting="40s",share=0.025,degree=2}]'

The report does not time what a slow node accepts, so these come from a print that was not committed: from its admission at node 0 to that at
node 7, in seconds, for seeds 1, 2 and 3. "Without" is the same build with the relaunch taken out.

| Line | | p90 | p99 | Slowest |
|---|---|---|---|---|
| 2 Mbit/s | Without | 7.6, 7.5, 10.0 | 13.9, 11.8, 24.4 | 21.7, 25.1, 28.7 |
| | With | 7.4, 6.3, 11.2 | 12.1, 9.0, 14.6 | 14.1, 9.5, 16.3 |
| 0.5 Mbit/s | Without | 9.3, 20.8, 9.6 | 25.1, 25.1, 29.8 | 25.9, 34.0, 30.4 |
| | With | 12.3, 9.4, 18.0 | 18.8, 14.0, 26.8 | 21.2, 22.1, 27.5 |

So it cuts the tail, and does nothing for the bulk, which waits for the node to read the requests at all.

What it costs, with `--nodes 40` and seed 1 unless said, before and after:

| | p99, s | Overhead, B | Heal, s | Relaunched |
|---|---|---|---|---|
| `peak.toml --outbound 12 --duration 15s` | 0.94, the same | 7.11, the same | | 0 |
| `hostile.toml --outbound 12 --rate 3000` | 1.44, the same | 8.56, the same | | 0 |
| `overload.toml --outbound 12`, seeds 1 to 3 | 22.4 to 18.6; 13.8 to 13.7; 9.9, the same | 18.7 to 17.4; 16.0 to 16.1; 15.0, the same | | 11, 0, 0 |
| `partition-uneven.toml --outbound 8 --rate 2000` | 1.40, the same | 6.44 to 6.36 | 8.4 to 7.7 | 7,932 |
| At that rate, one of four submitters alone for 40 s | 0.95 to 1.16 | 10.74 to 10.86 | 6.9 to 7.5 | 13,106 |

That partition breaks its limit of 1.1 on the storm at this size, both before (1.133) and after (1.115).

## What went wrong on the way

- **A relaunch can be read too late as well.** A node that is seven seconds behind on its links served none of them, until they could be answered for 30 s.
- **It raced the repair.** A node that got its first peer relaunched its backlog before a probe had passed. Now the repair has 3 s first, if more than one relaunch's worth is stranded.
- **Preferring good peers kept choosing the same four that had failed.** The last four tried now go last.
- **On a clogged uplink it let go of what it had never sent.** The ration leaves out a body that has lately left, and the peer has no cause to complain of that. In a story, 54 of 1,390 reached nobody.
  Now such a submission waits for its turn. Letting relaunches past the ration would also do, but spends the line that is short.

## Still open

- Custody is in memory. What a node accepts just before it is killed is left to the repair.
- A peer that requests a transaction and keeps it to itself, or says that it has it, ends the custody. So does one that is congested, and slow to cancel. That too is left to the repair, as before.
- By a reviewer's reasoning, a late answer to an old announcement can still meet the ration, and so pass for delivered.
