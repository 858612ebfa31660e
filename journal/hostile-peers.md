# Hostile peers

## Attackers first

The code had been written with attackers in mind, and several comments said what one could not gain. Nobody had tried. So
the attackers came first, at `0baf814`, against the protocol as it was. Of sixteen ways, **two** left every promise
standing. These are 80 nodes and 12 attackers at 1,500 tx/s, as are all figures here unless they say otherwise:

    tidewire sim scenarios/hostile.toml --seed 1 --rate 1500 --nodes 80 --warm-up 10s --duration 10s \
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
`crates/hostile` tries. Each now has a story in `crates/protocol/tests/stories/hostile.rs`.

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
