# When to say busy

## The problem

An accepted transaction must reach everyone, so an overloaded network can shed load only by refusing it. A full pool or a
slow disk is easy to see. A network whose *links* are full is not: the node that takes a submission may be quite idle.

The test: 30 simulated nodes with caps that carry about 1,000 tx/s, offered 5,000 for 70 s by clients that retry.

    tidewire-lab sim scenarios/peak.toml --nodes 30 --outbound 8 --rate 5000 --duration 60s --seed 1 \
        --set network.listener_mbit=8 --set network.dial_only_mbit=4 --set drain=100s

The first three rows waited only 45 s afterwards.

| Design | Accepted | To the last node, p50 / p99 | Duplicates |
|---|---|---|---|
| Busy when the queues at all its feeds are long (`451735f`) | 297,000 | never | 36 B |
| And when most outbound peers say that they are strained; more patience with slow peers meanwhile | 129,000 | never | 16 B |
| And reopening by a quota (`2cfe4b5`) | 90,000 | never | 2 B |
| And leaving strained feeds; the budget for large trades too (`5d39c90`) | 98,000 | 35 / 97 s | 5 B |
| And staying strained until the backlog is gone (`a265040`) | 85,000 | 20 / 47 s | 4 B |
| And only for queues that move, and signs that last (`83ae715`) | 87,000 | 50 / 63 s | |
| **Late parcels on any link, instead of the queues at feeds** (`5f94bf7`) | 90,000 | 10 / 21 s | |

## What each step taught

- **The queues are not where the clients are.** They build up at listeners. A node further down has a feed that is prompt
  with the little it has. So strain has to be told, and it is one bit in the probe.
- **Timeouts feed an overload.** Giving up on a slow peer fetches everything twice. When slowness is general, a node waits.
- **A door that is only open or shut does not work.** Refused clients return together, so one open second admitted many
  seconds' worth.
- **Fresh traffic starves the backlog**, since it has the faster lane. The quota has to stay shut until that is gone.
- **Being cut off is not overload.** The search for bugs found nodes answering `busy` behind one-way partitions, and just
  after short ones. A stuck queue is long too. Only a parcel that *arrives* late is evidence.
- **Do not measure what you also replace.** The signs were read from the feeds' queues, and a slow feed is replaced after
  two seconds, which emptied the queue. Once signs had to last, they hardly ever counted, and the network took three times
  its capacity for 16 s. Counting late parcels on whatever link carries them is steadier, and made the code shorter.

Judging by the age of arriving transactions was considered and not built. It is visible everywhere, but clients choose
their stamps, and a node with a fast clock would be busy for ever.

## The second design

That design failed `overload.toml` and `thin-uplink.toml` at full size, refused 40% of clients during a heal on a saturated
machine, and let any peer that was late on purpose make a node busy. All figures below are single runs of the simulator
with `--seed 1`, unless they say otherwise.

### The queue of a surge is in no one place

I took the trouble to be a first sign that was too cautious. A trace of every node showed something else. One second into a
fivefold surge the median listener's slower feed was 290 ms late and its quicker one 100 ms; three seconds in, 790 and
500 ms. By then the network was some ten seconds of work behind. The delay is a sum over four or five hops, so no one hop
reaches 600 ms until it is far too late.

| `tidewire-lab sim scenarios/overload.toml` | Shut after | Backlog at the worst node | Last node, p50 / p99 | Resumed in |
|---|---|---|---|---|
| The first design | | 23,900 | 22.0 / 31.5 s | 18 s |
| A vote of the outbound peers, on both feeds being 600 ms late | 5 s | 26,600 | 23.7 / 30.7 s | never |
| And in a surge, on either feed being 200 ms late | 2.5 s | 14,000 | 12.1 / 29.1 s | 13 s |
| And a door steered by all that arrives, backlog included | 2.5 s | 12,700 | 2.1 / 21.1 s | 13 s |
| **As committed** | | 13,800 | 3.5 / 19.2 s | 11 s |
| The same with `--outbound 8 --seed 2` | | 14,000 | 4.6 / 16.3 s | 14 s |

The steps between were not committed. From the fourth row on they also carry the changes for thin uplinks, below.

- **A low threshold is safe only beside something that cannot be faked.** 200 ms on one feed is easy to come by, from a
  hostile peer or a busy machine. So it applies only while the load is half as much again as usual, which takes real
  transactions. The same goes for believing the vote, and for counting late subscribers.
- **The door is open for a share of the time, not to a quota.** The old floor of five a second is nothing at 100 nodes, and
  forty times the peak at 60,000. (That is arithmetic; I did not run it.)
- **Growing that share cautiously did not work** (the "never" above). Clients retry, so a share of a third already takes
  nearly all of them, and the rest of the way shows no change in load. Steering towards a load covers it in seconds.
- **The backlog must count as load.** Otherwise the door reopens as the flood thins out, and fresh traffic starves the rest.
- **A heal is not an overload.** A node for which catching up already brought a quarter as much as the flood, before any
  trouble, does not vote that it is behind. The simulator has no CPU to saturate, so this is reasoned, not measured.

Only reasoned about: the age of arriving transactions, which is the true sum over the hops but is the clients' to choose; an
age carried in announcements, which is any relay's to choose; and a quota of each node's usual share, which means nothing at
a node with one client in ten seconds.

### Sooner still

Changes made against attackers let the surge in `lab/sim/tests/hardships.rs` break its 25 s. I tried five things on seeds 1 to 16
of that scenario. The figures are the least and the most of the p99 to the last node.

| | s |
|---|---|
| Before those changes (`36ae465`) | 11.0 to 20.6 |
| After them | 11.3 to 26.7 |
| Holding no lateness against a peer during an overload | 11.7 to 27.2 |
| Holding no letdown against it | 11.3 to 25.6 |
| Searching as hard during a catch-up as otherwise | 11.3 to 26.9 |
| A vote of a quarter, not of half, for a node that is behind itself | 10.6 to 21.8 |
| **In a surge, three late occasions and no waiting, not four and 800 ms** | 9.7 to 16.9 |

I had expected the first two to matter, since the regression came with harsher standing. But every 100 ms of hesitation lets in half
a second of work, and that outweighs all else. The smaller vote was left out because attackers may be three in ten.

### A thin uplink looks like a cut

The plan was to shed subscribers once answers came late. But on 1 Mbit/s shared by a dozen links, a listener took **ten
seconds** to hear enough late answers. Going by silence instead would make every node behind a one-way cut busy. So when
all its launch links back up, a node tries one idle link. Behind a cut that never answers, or stays prompt. On a thin uplink
it answers once and backs up too. That takes 2.5 s.

The node then feeds nobody, sends each transaction once, and reconciles with one peer at a time.

| `thin-uplink.toml` | Nodes, links | Last node, p90 / p99 |
|---|---|---|
| Send once, when all answers are late | 100, 32 | 7.2 / 16.1 s |
| The same | 24, 8 | 11.2 / 18.3 s |
| Try four idle links | 24, 8 | 11.9 / 15.6 s |
| Try one, and keep bodies off the links to feeds | 24, 8 | 3.5 / 13.0 s |
| The same | 100, 32 | 1.0 / 6.4 s |
| And keep its feeds meanwhile | 24, 8 | 1.0 / 9.7 s |
| **As committed** | 100, 32 | 1.1 / 6.2 s |

The runs of 24 nodes keep ten submitters and two thin ones. All but the last of them measure for 25 s, not 40.

- **Half of the harm was to the thin node's downloads.** Its requests waited behind its own bodies, so it fell 78,000
  transactions behind, and that set everybody's time to the last node. Trying four idle links made this worse.
- **Silence is not always a queue.** The search for bugs (seed 19) found a node busy in a network of four, where the peers
  that it told mostly knew already. Such a peer now answers with an empty selection.
- **Two cuts in a row** look like "answers once, then backs up". A link that clears in between acquits the uplink.
- **So does a cut of only some links**, unless it is the same link that answers and backs up. At first any answer counted, and a
  story of a plain partition got a `busy`. I found the cause by reading, and a unit test holds it.

### When most listeners vanish at once

`coming-back.toml --nodes 20 --outbound 6 --rate 700` was no overload. Most of the listeners go at once, probes are 4 s apart
at that rate, and so nodes replaced one dead feed with another for up to three seconds, and then waited for a probe to show
the gap. Now a pause brings a roll call, which both shows who is left and speeds up their probes. The p99 went from 4.2 s
to 2.7, but to 3.5 on the code as committed, which is still over the limit of 3. Having a new feed announce its last two seconds again should do better still, and [since has](gaps-in-the-flood.md).

### The end of a cut looks like a thin uplink

The search for bugs (seeds 362 and 363, networks of three and two) found 8% and 6% of answers `busy` after cuts of under 2 s. A link
that comes back answers, and stays backed up for longer than the 600 ms of grace. But its answers come ever sooner, and on a thin
uplink ever later, so a link that has gained 300 ms no longer convicts. Both seeds then had no `busy`. At first any gain counted, and
`thin-uplink.toml` got worse (13.5 to 14.8 s with seed 1, and 8.6 to 10.6 with seed 2), presumably as prompt answers differ by chance.
With the 300 ms, seed 2 is as it was. Seed 1 fails either way, and still by the larger figure.

### A thin uplink that was never found

`thin-uplink.toml` passed with one seed of eight, and only ever broke `delivery`. A trace of the two thin nodes (seed 6) showed that the one which
only dials never shut its door at all. Three things went wrong in turn:

- Its links took turns at the line, so now and then one cleared, and that acquitted the uplink. **Now a link that clears counts only if at most one other is still backed up.**
- Five seconds in, all its peers saw that it held more than they did. Within 1.5 s it had handed them over 2 MB of backlog: 20 s of its line, with its
  own requests behind that. So I let only one peer at a time reconcile, from the moment that all the launch's links were backed up. That was a mistake: see below.
- It fell behind and began to catch up, and a node that is catching up is excused. So I let catching up that began in that time excuse nothing.

The figures are the p99 to the last node in seconds, by `tidewire-lab sim scenarios/thin-uplink.toml --seed N`. The limit is 10.

| Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| Before (`d04bba8`) | 8.3 | 14.8 | 14.8 | 10.1 | 15.1 | 17.3 | 13.0 | 13.4 |
| With [relaunches](custody.md), before they were slowed on a clogged uplink | 10.2 | 16.8 | 14.1 | 11.8 | 13.9 | 16.8 | 12.9 | 15.3 |
| And these three (`871cac0`) | 7.9 | 12.1 | 7.5 | 9.9 | 8.3 | 8.5 | 11.2 | 13.0 |
| The three, and A | | 12.6 | 7.7 | | 8.3 | 7.4 | | 12.9 |
| The three, A and B | | 11.2 | 5.5 | | 8.0 | 5.5 | | 12.3 |
| The three, A, B and C | 6.8 | 11.2 | 5.5 | 4.8 | 4.6 | 4.4 | 10.5 | 13.5 |
| Only the third, A and C | | 17.1 | 13.6 | | 4.1 | 7.0 | | 16.0 |
| Only the second, A and B | | 15.7 | 15.4 | | 8.0 | 11.8 | | 12.3 |
| The first and third, and later changes | 9.1 | 14.6 | 9.5 | 6.1 | 9.4 | 10.1 | 13.2 | 15.6 |
| The same without the first | 9.1 | 16.9 | 13.8 | 10.4 | 13.4 | 17.9 | 13.2 | 15.6 |
| **The same without the third** (`9419104`) | 9.1 | 14.6 | 9.5 | 6.1 | 9.4 | 10.1 | 13.2 | 15.6 |

On top of `cbc380b`, seed 1 took 8.3 s with the three and the rest were the same.

**Only the first was kept.** The second let peers do harm by doing nothing: those that never answer back up every link, and the node then refused to reconcile with its one honest peer, if that was a feed or not the
first to ask. [A reviewer showed](audit-of-promises.md#what-the-reading-found) its submissions taking a minute where they had taken 6 s. I had treated a suspicion as cheap to act on, and not asked who could raise it.
Without the second, the third changed no figure in twenty runs.

A keeps the door shut while a clogged node has a backlog of its own submissions. B sends each transaction only once from the first suspicion. C keeps
no trusted peer among those told while only one is. None was committed. They pass no more seeds, B would have a starved listener withhold the flood
from its subscribers, and C gives up [a defence against liars](hostile-peers.md#late-answers-and-thin-uplinks).

With the three and 40 nodes, `overload.toml --outbound 12` went from 18.6, 13.7 and 9.9 s to 20.3, 12.1 and 9.8 (seeds 1 to 3), and resumed in 14, 11 and 12 s, not 9, 12 and 8.
The small peak and the mix of attackers [used for relaunches](custody.md#what-it-does) did not change, nor did a siege by liars. The small uneven partition's storm went from 1.115 to 1.142.
Seeds 0 to 399 of the search for bugs pass.

## Still open

- **`thin-uplink-half.toml` fails**, with a p99 of 12 to 19 s over four seeds. What a listener has handed to the kernel for its
  subscribers cannot be taken back, and what it accepted in the first seconds waits behind that. `thin-uplink.toml` passes
  with four seeds of eight, because such transactions are about 1% of its load: the slowest still take as long as the fault lasts.
  A trace of the thin node (seed 1) shows why no rule of admission will do. Within a second of its line shrinking, before any answer
  could be overdue, it handed 800 kB to nine links, most of it copies: 13 s of the new line. It shut its door at 2.6 s. Resetting those
  links would drop what the kernel still has, but not what is queued in the network, and was only reasoned about.
- **A surge on a network that was already two-thirds full, or that is there from the first second,** is not seen as one in the
  flood's rate. Nodes whose own clients do not show it wait for the 600 ms.
- **Peers that hold nearly all of a node's outbound links can make it busy** if it has many clients, by answering its
  announcements late. It cannot tell that from a thin uplink. [That has since been narrowed](hostile-peers.md#late-answers-and-thin-uplinks).
- **Real processes have confirmed little.** Both scenarios were run once with 20 nodes, and a fifth of the load and of the caps,
  on a machine that the test network called overloaded. The surge had a p99 of 29.9 s and resumed in 17; the thin uplinks had
  11.0 s, which is over the limit.
