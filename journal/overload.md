# When to say busy

## The problem

An accepted transaction must reach everyone, so an overloaded network can shed load only by refusing it. A full pool or a
slow disk is easy to see. A network whose *links* are full is not: the node that takes a submission may be quite idle.

The test: 30 simulated nodes with caps that carry about 1,000 tx/s, offered 5,000 for 70 s by clients that retry.

    tidewire sim scenarios/peak.toml --nodes 30 --outbound 8 --rate 5000 --duration 60s --seed 1 \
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

## The price

At 80% of capacity in the same network, 2.7% of answers are `busy`. And the signs take two to three seconds to count, so a
sudden fivefold surge still gets that much in, which is most of the 21 s above.

## Still open

- **A thin uplink** hid seconds of queue in the kernel, so the time until an announcement is *answered* now counts too
  (`d79f078`). The node does then say `busy`, but what it accepted before takes 16 s to get out: it goes on sharing its
  uplink among subscribers and trades, which give up on it and waste what it sent. Shedding those while it is clogged is
  the next thing to try. The danger is that in a general overload every listener would do so at once.
- **Resuming.** From its floor the quota took over 20 s to reach a busy submitter's rate, so after 3 s without a sign it now
  doubles each second (`a0ec048`). That mended `slow-neighbours.toml`. But `overload.toml` at full size went from a p99 of
  31.7 s to 36.1 s, against a limit of 30, over this change and the more cautious first sign of `9ec5783`. Those are single
  runs, and I do not know which of the two did it.
