# What the API does when it runs short of memory

**Status:** current.

- **The problem.** Any client can send all but the last byte of a 4 MiB request and stop, or open a stream and never read it. A few of those could take all of the API's memory.
- **The choice.** A client is given memory only as its bytes really arrive or leave. When memory runs out, the node closes the connections that have held theirs for over a second.
- **The number.** Beside 300 stalled streams, an honest read takes 0.11 s, where waiting for memory had made it 11.2 s.

## Memory and connections

With a plain limit, a few such clients hold all the memory and everyone else is refused; a timeout only sets how often they must reconnect; and quotas by
address mean nothing behind a proxy. Those three were only reasoned about.

A new connection always gets in, and the quietest one goes, [unless it waits for the node](retry-storms.md). Unfinished handshakes with peers are treated alike.

The check, on a node with 150,000 transactions: open each kind of hostile client in turn, wait 1.2 s, then submit a batch and read
`/v1/admissions?follow=false&sample=1000`. One run each; memory is the peak so far.

| Hostile clients | First version: read, memory | Now |
|---|---|---|
| 5,000 idle connections | 0.13 s, 52 MB | 0.12 s, 53 MB |
| 3,000 unfinished 30 kB heads | 0.11 s, 122 MB | 0.11 s, 61 MB |
| 300 batches of 4 MiB, nearly finished | 0.12 s, 131 MB | 0.12 s, 84 MB |
| 300 streams with bodies, never read | **11.2 s**, 139 MB | 0.11 s, 93 MB |

The batch was accepted within 10 ms every time. My mistake in the first version (`ca73fb7`) was to let streams wait for
memory: each stalled one took its turn at a megabyte for a second, and the honest reader queued behind them all.
Now a stream that finds no room goes on in chunks of 16 kB. Heads were also cut from 32 to 16 kB.

## Clients that hang up

I had thought only of clients that stay. The memory charged to a client was released with its connection, but two kinds of work went on without
it, and so were counted nowhere. Both were found by reading, and then tried with a throwaway script that sends one request on
each of 40 connections, waits 20 ms and closes them, for 8 s. One run each, in the dev profile, on a loaded machine:

| The request | Before | Now |
|---|---|---|
| A batch of 999 stale transactions and one orphan, which keeps all their verdicts open for 8 s | **317 MB** resident | 23 MB |
| `/v1/digest` of 60,000 transactions, whose first step stayed in the runtime's queue | The next read took **42 s** | 0.09 s |

Now whoever does the work holds what it costs: the driver a batch's memory, and a blocking read its permit.
Cancelling reads instead would not do, since a cancelled one still sits in the queue while the disk is stalled (only reasoned about).

That left a hundred such batches using up the memory for submissions, so that everyone heard `busy` for 8 s. I had let it stand,
since whoever can do that can also fill the pool. But a wallet can do it by mistake. Now the batches that wait may have a third of
the memory, and beyond that the largest is answered at once, with `busy` for its children. Only reasoned about: cutting the oldest
short, by which a stream of large batches would rob single children of their wait; and a quota for each client, who all look alike behind a proxy.
