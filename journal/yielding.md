# A catch-up yields to queues

- **The problem.** On slow processors a heal crowded out the flood. What the flood then missed had to be pulled too, in small pieces, which crowded it out further, until most clients heard `busy`.
- **The choice.** Treat a backlog as LEDBAT treats a background transfer. A pull earns less the longer it has queued, and a peer whose answers queue is asked only if it is among the four best, and never on a mere suspicion.
- **The number.** In a simulated heal at the limit of the processors, pulls fell from 244,000 to 28,000, fresh transactions took 4 s in place of 18, and `busy` went from 31% to none.

## How we knew

A run of 640 real nodes, 40 to a machine, had not healed after 47 s. [Describing less](suppliers.md) did not fix the simulator's version of that. So we logged every pull: 70% of them asked a peer that had *fewer*
whether it had something new, and brought nothing. One in ten brought a real part of the backlog. Each costs three frames, however little is in them.

    tidewire-lab sim scenarios/partition-even.toml --seed 1 --nodes 90 --rate 1000 --warm-up 4s --duration 52s \
        --set network.transaction_cost=3.5 --set network.cores=0.07 --set 'fault.0.at="1s"' --set 'fault.0.lasting="30s"'

## The options

One seed each. These were a few lines under a switch, and only the last was committed (`dac60ad`). *Speculative* pulls are those from a peer that has no more than the node. All but the rows marked * let a pull queue for 100 ms, where it had been 500.

| | Heal | Fresh, p99 | `busy` | Pulls | Duplicates |
|---|---|---|---|---|---|
| Only the shorter queue | 26.5 s | 18.0 s | 31% | 244,000 | 8.2 B |
| * Four suppliers, unless the peer's last answer was prompt | 20.6 s | 13.5 s | 34% | 210,000 | 10.1 B |
| The same with the shorter queue | 20.2 s | 9.7 s | 0 | 124,000 | 4.2 B |
| Four suppliers, whatever the others' answers | 16.1 s | 3.5 s | 0 | 38,000 | 3.3 B |
| * No speculative pulls in a catch-up | 18.3 s | 11.4 s | 0 | 104,000 | 8.3 B |
| The same with the shorter queue | 14.5 s | 7.5 s | 0 | 57,000 | 4.8 B |
| Both rules, for outbound peers whose smoothed round trip shows a queue | 18.1 s | 5.1 s | 0 | 93,000 | 4.1 B |
| **And for all inbound peers, whose round trip is not measured** | 15.2 s | 4.1 s | 0 | 28,000 | 3.8 B |

**Why not simply four suppliers?** Four attackers could then be those four, by passing on everything but what they censor, and the honest peer would never be asked. They cannot make its answers slow.

**Why not simply no speculative pulls?** A backlog from wrong clocks is a few transactions in each of a thousand slices, and many are found only that way. Making such pulls 32 times dearer took its heal from
10 to 15 s over twelve seeds, to 15 to 21 s.

This replaced two rules: a window that all peers shared, and that higher price.

A peer that has to wait also loses its claims, since others will have brought most of that before its turn. Kept, they were 25,000 at a listener, and going through them at every tick took 7% of a healing
node's processor time. Dropping them, and ageing the rest five times a second, took 100 real nodes on 12 cores from 14.0 to 9.4 s, in one run each on a busy machine. The simulator, which charges nothing for that, showed a fifth fewer pulls and the same time.

## A window that could not open

That thin backlog also began slowly, at 30 transactions a second for eight seconds. Each slice was asked for with room for two more than expected, so under half of what was asked for came, and a window grows only if more than half does.
The spare room is now for the pull, and not for each slice.

## Wrong guesses

- **"The windows already keep the queue short."** That was [the conclusion of an ablation](ablations.md), on nodes with time to spare. Half a second at each hop is short for a backlog and long for a flood, which pays it three times on each of several hops.
- **That the shorter queue would do by itself.** It made the heal slower. With a window of one slice for each of a hundred peers, there was nothing left to shrink.
