# Hostile peers

## Attackers first

The code had been written with attackers in mind, and several comments said what one could not gain. Nobody had tried. So
the attackers came first, at `0baf814`, against the protocol as it was. Of sixteen ways, **two** left every promise
standing. These are 80 nodes and 12 attackers at 1,500 tx/s, as are all figures here unless they say otherwise:

    tidewire-lab sim scenarios/hostile.toml --seed 1 --rate 1500 --nodes 80 --warm-up 10s --duration 10s \
        --set drain=12s --set 'hostile.ways=["lying"]'

| Way | What happened |
|---|---|
| `selective`, `alarmist` | Passed |
| `silent`, and the nine others that hold nothing | Over 200,000 `busy` answers for 30,000 transactions. A dozen peers that answered announcements 1.2 s late convinced every node that its uplink was clogged |
| `withholding` | Median delivery 15 s; over 1% had not arrived when the run ended |
| `trickling` | Over half had not |
| `lagging` | 25,123 `busy` |
| `altering` | Nodes admitted the altered bodies, as new transactions: nothing tied a body to its request |

An attacker wraps an honest `Relay` and rewrites what goes in and out. That keeps misbehaviour out of the node, and lets one
attacker run in both drivers. Those that need no real transactions hold none, which makes them cheap to run and, being black
holes as well, worse. They are extra machines numbered after the nodes, so the checker, the load and the faults did not have to
learn whom to leave out.

## One rule, and what it was chosen over

These were only reasoned about:

- **A score and a ban**, by key or address. Keys are free, so a ban costs an attacker one handshake; and an honest peer on a bad
  line does just what a trickler does.
- **Probation for new links.** After a partition every useful link is new, and what only a dial-only node holds has to be
  fetched over an inbound link.
- **Asking a second peer whenever the first is unproven.** It needs no memory, but a duplicate body costs as much as a hundred
  announcements, and in a large network nearly every first announcement comes from a stranger.

What was built is [rank](../docs/threat-model.md#three-rules): a new link starts at the bottom, so there is nothing to
reset, and the bottom is still served, so nobody needs banning. Work is the same idea: savings that start at nothing, and a
commons.

## Wrong guesses, in the order found

- **That a doubted peer could return to its rank when the doubt ended.** Liars came back every few seconds, claimed the most urgent
  leads, and emptied the purse with 49 kB of syndromes a time. One node fell 21,000 transactions behind, and p99 was 10.8 s. Now a letdown
  costs a rank until it is made up for, peers that are not proven go by seniority and not by what they claim, and no more
  syndromes may be asked than the set has elements. With the next point, p99 became 1.2 s.
- **That "strained" was harmless once it no longer led to `busy`.** Late answers still made every honest listener say it. Nodes then
  would neither move to such a feed nor trade with it, and less than half of the load was delivered. Only subscribers that take
  bodies are witnesses now, and a strained peer is passed over only for a better one.
- **That delivering proves a peer.** A trickler delivers. It stayed proven, and held stretches and claims at one parcel a second:
  the median was 10.3 s. With late deliveries counting against a peer, and its requests going to a proven peer that offers the same, 1.1 s.
  Raising the least rate for everyone would have been simpler, but honest listeners are that slow in a capped heal.
- **That a feed which returns should have its place back.** That is how the graph recovers from a partition. Under siege, liars
  hung up, came back, and pushed the one honest feed out, again and again: 3,622 `busy`, and 13.4 s for the victim's own transactions.
- **That what the flood did not bring, the feeds had missed.** Withholders claimed everything first, the honest feed then sent it
  in their place, and would have been dismissed for it. I took that for the reason why withholders held a victim to 11.3 s
  at p99, and fixing it gave 10.4 s. The real one: the victim's honest peer had nine subscribers and declined, and a node insisted only when
  it had no feed at all. Attackers never decline. Insisting after having been cheated gave 1.6 s.
- **That parked children are as good as held.** They counted towards what a node has, so forged ones hid real misses from the
  counts. At 7,000 tx/s five nodes still lacked a transaction 15 s after the load. Those whose parent has had to be asked for no longer count.
- **That a doubted peer should have no credit at all.** An honest node is doubted after a short pause. All its announcements
  then waited 0.4 s, which it took for a clogged uplink: seed 156 of the search gave 11% `busy`. It now earns credit even while doubted.
- **That only admitted transactions should count as delivered.** A new node catching up on one long chain parks nearly all of
  it, so its peers' ranks stayed uneven, and it dropped 17,647 parked children and fetched them again.

## What only showed at full size

- **Trickling, at 10,000 nodes.** Over half of the transactions never reached some node. As I read it, a trickling feed announces first, so the
  honest one beside it never delivered, was never proven, and could not outbid it; two tricklers in a row also made the node think its line
  congested, which switched outbidding off. Among 80 nodes nobody was that unlucky. Now a late feed yields to a prompt one at once,
  lateness costs a rank, only a real overload stops outbidding, and after a failure the next feed is drawn without regard to the load it claims.
- **The chosen few, at 10,000 nodes,** took 16.4 s at p99. With a third of the feeds withholding them their flood limps, they land in settled
  slices, and each node then hid them from the repair as latecomers. Three cures, at 800 nodes (`sim-hostile.toml --nodes 800 --seed 1`):

  | | The chosen at p99 | Listeners' overhead |
  |---|---|---|
  | As it was | 7.9 s | 13.3 B |
  | Believe no feed's claim to have fewer than six subscribers | 9.1 s | 13.2 B |
  | Each sure find pays for doubtful searches | 7.0 s | 14.2 B |
  | **Hold back nothing that is under 10 s old** | 6.1 s | 13.2 B |
  | All three | 6.2 s | 14.5 B |

  I had expected most from the first. The third cost 0.2 B in `wrong-clocks.toml` at 24 nodes, and nothing in `peak.toml` at 40.
- **A victim's memory** was 134 MB on real processes. heaptrack, on `siege.toml --nodes 10 --warm-up 30s --duration 8s`, put the heap's peak at
  75 MB, of which 22 were backlogs offered to and queued for greedy and deaf peers. Queueing no more than keeps the line busy took that run
  from 128 MB (under heaptrack) to 105, or 95 without it. Much of the rest is freed memory that glibc keeps: with
  `MALLOC_MMAP_THRESHOLD_=131072` it was 77 MB, but that one run also took a third more CPU. Nodes that nobody attacked took 44 to 50 MB.

## Left as it is

`selective` attackers are never found out. Moving to the peer that supplied what the feeds had missed would do it, but
any peer can make a transaction and hand it over by the repair, so it would also be a way to capture feeds. The chosen
few take the repair's few seconds instead.

The figures for the final code are in [the results](../docs/results-simulated.md#hostile-peers).

## What a second reading found

Someone who had written none of the protocol then read it as an attacker would, and found four holes that no way in
`lab/hostile` tries. Each now has a story in `crates/protocol/tests/stories/hostile.rs`.

- **Probes were priced as three stretches, but each has all leads weighed anew.** On a bare `Relay` with two hours of
  slices, 120 inbound links sending 250 lying probes a second each stayed within every limit, and one second of that took
  52 s to handle. That was on a crowded machine at idle priority, so it is perhaps three times too high. A higher price
  would still have left the commons to spend, so probes are paced for each link. The same attack then took 0.85 to 1 s,
  of which about a third was processor time. That is still more than the limits on work allow for. Leaving a probe's news
  to the next tick would remove it, but would slow honest repair, and was not tried.
- **A wide stretch with ragged ends** takes up to 120 nodes of the tree, and was priced as one. That was found by counting.
- **Offers spent the cap on upload** without being held back by it, so a peer that took nothing could starve live bodies.
- **Eight links could hold every place for backlogs**, at 3.8 kB/s each, by opening a trade every 1.8 s. A newcomer then
  got none of 2,000 transactions in a minute, and all of them if there were only seven. Counting only offers that are
  taken would just have raised the price to a parcel every 2 s, so whoever has been refused for 10 s needs no place.

The lesson is that a price has to follow all that a message sets off, and not only what it names.

## Making the limits hold

By then the limits on overhead, memory and `busy` were each broken somewhere. All figures here are single runs with `--seed 1`
on ten cores, each taken as the change was made.

### A second loan

Tricklers cost listeners 35.0 B (`sim-hostile.toml --nodes 600`). I expected that nodes were slow to be rid of them as feeds. A
trace of every node's feeds showed that 98% were within five seconds, and that the flood limped on all the same. Each trickler
also announces unasked, and had its loan of 512 back whenever a spell of doubt ended, which is half a second of that traffic. The
repair then raced the flood, and nodes took that for a gap and kept changing good feeds. Now there is no second loan, and a peer
that has failed is asked for one batch at a time: 27.2 B, p99 from 5.8 s to 2.6, and 40 changes of feed where there were 424.
About 6 B of that are still the tricklers' own announcements. Hanging up on them was only reasoned about: they would come back with a new loan.

### Stuffing history

Transactions that were missing at the end were not seen again, with 24 real nodes; that run had been on an overloaded machine.
The cost was real. A transaction that came by its full ID went on by it, from both feeds, and was asked for by it too: 120 B.

| `sim-hostile.toml`, `stuffing-history` | Nodes | Listeners' overhead |
|---|---|---|
| A mention is answered by a bitmap, and what it brings is left out of counts while it spreads | 500 | 33.0 B |
| And pays for no searching, as other latecomers do | 400 | 30.5 B |
| The same | 1,200 | 36.2 B |
| And what a peer that is no feed mentions goes on by short ID | 1,200 | 32.7 B |
| **And two useless feeds are replaced at once, by proven peers** | 1,200 | 27.9 B |

I took the growth with size for the mentions. Much of it was the start: attackers never decline, so with `silent` ones 74% of nodes
begin with two hostile feeds. The finds of those first seconds fill the purse for doubtful leads, which is then spent on the stuffing. An
attacker that hands its old transactions over as a feed, or by trades, still has them mentioned.

### Sieges in one way

Only the mix and `selective` had been tried on a victim. At `siege.toml --nodes 6 --rate 3500 --warm-up 25s --duration 5s`, in eight of the
seventeen ways it lived on the repair, with a median of 2.5 s and more, and tricklers took it to 11.5 s at p99. A trace showed why.

- It found its honest peer, blamed it for the backlog from before its time, and put it behind 30 attackers that it had not tried.
- Of two useless feeds, always the same one was replaced.
- A late peer was outbid only for its oldest request, and the repair offers what is older still.

With those mended the median was 0.4 s against four of those ways, and tricklers got 4.9 s. In so small a network they and the withholders
still hold all the honest peer's places for subscribers. On real processes a siege by `orphans` stopped the victim altogether, with 11% `busy`
and 109 MB. Orphans had counted as deliveries, and every tick walked over all that was parked. With both changed, and strangers' excess dropped: 0.6 s and 66 MB.

### Late answers and thin uplinks

A siege by liars gave 2% `busy`: all four peers that heard of submissions answered late, and so did the fifth that was tried.

| Design | `thin-uplink.toml`, p99 | Siege by liars |
|---|---|---|
| As it was | 9.4 s | 3,583 `busy` |
| The link that is tried is a feed that has done its job, and only that can convict the uplink | 15.0 s | None |
| The same, and it stays trusted once it is replaced | 14.7 s | Not run |
| **Only a wary node keeps a trusted peer among the four** | 9.8 s | None, over 330 s |

The first two were not committed. On a line that really is thin, bodies on a feed's link hold up the node's requests. Only
reasoned about: taking a matching fingerprint as proof that a peer is real, which an attacker can pass on from an honest node; and trying
all 32 links, which alone is proof against every attacker, but would take many seconds to find a thin uplink.

### Memory

heaptrack on the victim of `siege.toml --nodes 8`, and its mappings:

| What held it | MB | Now |
|---|---|---|
| Entries offered in trades, and queued for sending | 14 | A trade keeps positions, and reads the entries again. That is 12% of a besieged node's processor time |
| Parked orphans | 6 in the mix | Shared by rank, and trimmed as they come |
| Deferred announcements of phantoms | 3 | Bounded for the node |
| Sealed frames for peers that do not read | 15 with `deaf` alone | Beyond 24 such links, the worst is closed |
| The readers' own heaps in glibc | 15 with `greedy` alone | One heap for all threads. At `peak.toml --nodes 16` that took 17.9 µs for each transaction, against 18.5 |

I had blamed glibc's threshold for `mmap`. Fixing it took `greedy` only from 89 MB to 84; one heap took it from 80 to 65.

### Who pays for the mix

With 18 nodes and 16 attackers at 7,000 tx/s, the attackers' processes took 1.2 cores and the honest nodes 5.2, or 41 µs for each
transaction. Stuffed history alone took 37 µs at 24 nodes, where every node pays for it; the other ways load only listeners.
