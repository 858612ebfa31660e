# Keeping a catch-up from crowding out the flood

**Status:** superseded by [the stream](stream.md).

- **The problem.** On slow processors, pulling a partition's backlog delayed the flood of new transactions. What the flood then missed had to be pulled too, in small pieces, which delayed it further, until most clients heard `busy`.
- **The choice.** Treat a backlog as LEDBAT treats a background transfer, and back off when a queue builds. The longer a pull has queued, the less it opens its peer's [window](windows.md).
  A peer whose answers queue is pulled from only once in 3 s, unless it is among the four that deliver most and surely has something new.
- **The number.** In a simulated heal at the limit of the processors, pulls fell from 244,000 to 28,000, new transactions took 4 s at p99 in place of 18, and `busy` went from 31% of answers to none.

A *supplier* is a peer from which the node is pulling its backlog. A pull is *speculative* if the peer's fingerprint of the slice differs, but it counts no more there than the node, and so may have nothing new. The rules head `repair/pulls.rs`.

## How we knew

A run of 640 real nodes, 40 to a machine, had not healed after 47 s. [Listing less in each comparison](suppliers.md) did not fix the simulator's version of that. So we logged every pull: 70% of them were speculative,
and brought nothing. One in ten brought a real part of the backlog. Each costs three frames, however little is in them.

    tidewire-lab sim scenarios/partition-even.toml --seed 1 --nodes 90 --rate 1000 --warm-up 4s --duration 52s \
        --set network.transaction_cost=3.5 --set network.cores=0.07 --set 'fault.0.at="1s"' --set 'fault.0.lasting="30s"'

## The options

One seed each. These were a few lines under a switch, and only the last was committed (`dac60ad`). *Queue* is how long a pull may wait and still count in full towards its peer's window. It had been 500 ms. Duplicates are bytes for each transaction.

| | Queue | Heal | New transactions, p99 | `busy` | Pulls | Duplicates |
|---|---|---|---|---|---|---|
| No other rule | 100 ms | 26.5 s | 18.0 s | 31% | 244,000 | 8.2 B |
| Only four suppliers, and any peer whose last answer was prompt | 500 ms | 20.6 s | 13.5 s | 34% | 210,000 | 10.1 B |
| The same | 100 ms | 20.2 s | 9.7 s | 0 | 124,000 | 4.2 B |
| Only four suppliers, however prompt the others are | 100 ms | 16.1 s | 3.5 s | 0 | 38,000 | 3.3 B |
| No speculative pulls in a catch-up | 500 ms | 18.3 s | 11.4 s | 0 | 104,000 | 8.3 B |
| The same | 100 ms | 14.5 s | 7.5 s | 0 | 57,000 | 4.8 B |
| Both rules, but only for outbound peers whose smoothed round trip shows a queue | 100 ms | 18.1 s | 5.1 s | 0 | 93,000 | 4.1 B |
| **And for all inbound peers, whose round trip is not measured** | 100 ms | 15.2 s | 4.1 s | 0 | 28,000 | 3.8 B |

**Why not simply four suppliers?** Four attackers could become those four, by passing on everything but what they censor, and the honest peer would never be asked. But they cannot make an honest outbound peer's answers slow, so a prompt one is exempt.

**Why not simply no speculative pulls?** A backlog from wrong clocks is a few transactions in each of a thousand slices, and many are found only that way. With a 32nd of the usual budget for such pulls, its heal took
15 to 21 s over twelve seeds, in place of 10 to 15.

This replaced [two earlier rules](catching-up.md#whole-slices): a window that all peers shared, and that smaller budget.

The node also forgets the claims of a peer that has to wait, since others will have brought most of those slices before its turn. When they were kept, a listener had 25,000, and going through them at every tick took 7% of a healing
node's processor time. Dropping them, and ageing the rest five times a second, took the heal of 100 real nodes on 12 cores from 14.0 to 9.4 s, in one run each on a busy machine. The simulator, which charges nothing for that, showed a fifth fewer pulls and the same time.

## Every peer gets a turn

At first a peer that had to wait did so for as long as four better suppliers were being pulled from. A review showed what that allows, since every inbound peer counts as one whose answers queue.
Four strangers that dial a listener, and feed it a backlog slowly, could keep it from ever pulling a payment that only an honest dial-only node held.

Now a peer that has not been pulled from for 3 s is asked in any case (`261b173`). The story is `strangers_that_feed_a_listener_a_backlog_do_not_keep_it_from_pulling_from_another_dialler`.

That took two more tries. Strangers who also filled the payment's slice made the honest peer count fewer there than the node, so the pull would have been speculative, and was not made. So a turn may be speculative (`be02ab7`).
Then [a reviewer](../changed-tests.md) hid four payments in place of one. The first sketch failed, that used up the turn, and the claim was forgotten before the filter that should follow. So a peer now finishes the slices that its turn began (`6b4470a`).

| The command above, seeds 1 to 3 | Heal | New transactions, p99 | Pulls |
|---|---|---|---|
| A turn every 3 s (`d38e9e9`) | 13.1 to 14.5 s | 3.7 to 6.3 s | 23,600 to 26,700 |
| Which may be speculative | 14.1 to 14.7 s | 3.5 to 4.3 s | 27,300 to 29,700 |
| **And finishes what it began** | 13.6 to 14.6 s | 3.8 to 4.6 s | 27,700 to 29,900 |

[The threat model](../../docs/threat-model.md#what-is-not-defended) says what is still open.

## A window that could not open

The backlog from wrong clocks also began slowly, at 30 transactions a second for eight seconds. A pull allowed for two more than were expected in each slice. With so few in a slice, under half of what was asked for came, and a window grows only if more than half does.
The two spare are now for the whole pull.

## Wrong guesses

- **"The windows already keep the queue short."** That was [the conclusion of an ablation](ablations.md), on nodes with time to spare. A queue of half a second is short for a backlog. It is long for the flood, in which an announcement, a request and a body each wait in it, on each of several hops.
- **That the shorter queue would do by itself.** It made the heal slower. With a window of one slice for each of a hundred peers, there was nothing left to shrink.
