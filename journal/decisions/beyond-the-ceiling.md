# A flood that is offered more than it carries

**Status:** current. It continues [heavy-flood](heavy-flood.md).

- **The problem.** In a trial, a pair of nodes that carried 500,000 tx/s fell as low as 280,000 when it was offered more. `Requests::advance` had 39% of the listener's thread. And after a tenfold surge among 100 nodes, delivery took 22 s or more.
- **The choice.** A cursor for each announcement, one table for what is seen and owed, nothing announced again to a peer that delivers briskly, a window once 128 MiB are queued, and no reading of batches that would only be refused.
- **The numbers.** The pair holds 700,000 tx/s in three runs of three, where 0.2.1 fell short in all. **Nothing that was kept changes the surge.**

## The pair

A gateway that only dials is sent batches of 1,000 on eight connections, by clients that do not back off. Builds have thin LTO, and pools are in memory.

| Thousands carried a second, in turn on a quiet AMD EPYC | 0.2.1 | The first four changes |
|---|---|---|
| Offered 500,000, with 4 and 3 hardware threads | 458, 501, 499 | 501, 501, 500 |
| Offered 700,000 | 343, 678, 609 | 701, 700, 701 |
| Offered 1,400,000, with 4 and **2** | 312 to 368, lagging 2 to 3 s | 322, 321, 339, lagging 1 to 2 s |
| The same, without the window at 128 MiB | | 312, 314, 356, lagging 3 s |

**The third row cannot be compared with the second.** I gave its listener two threads, which were probably of one core, and saw that only when a payment cost it 4.9 µs in place of 3.2.

So `1758eccc` was run again, with 8 hardware threads for the gateway and 4 for the listener, and without 0.2.1 beside it:

| Aimed at | 700,000 | 850,000 | 1,000,000 | 2,000,000 |
|---|---|---|---|---|
| Thousands carried | 700 | 839, 771 | 761, 815 | 796, 808, **729** |

That is 95, 96 and 87% of its best. The listener never lagged by a second, so the gateway was probably the bound, and clients that wait for their answers then offer less than they aim at.
Those runs had a small generator that is not in the repository. `tidewire-lab scale FOLDER pair` does the same with the ordinary client, which needs more cores.

These are single runs on a busy Intel machine, with three cores for the gateway and one for the listener:

| Change | Commit | Gain |
|---|---|---|
| The cursor | `026e93e1` | Offered 500,000, it carried 274,000 in place of 255,000 |
| One table | `e27a3764` | Not timed alone. The trial's form saved 0.3 µs. On the quiet machine a listener takes 3.2 µs with it and without |
| Nothing is announced again | `d1bd21cc` | Duplicates fell from 16 MB to none. With the two above, 297,000 in place of 239,000 |
| The window at 128 MiB | `d1bd21cc` | None in the rate. The lag fell from 3 s to 1, and clients no longer meet 3 s without any OK |
| Batches go unread beyond 100,000 refusals a second | `e2d9281f` | Under a cap of 175,000 tx/s and offered 1,200,000, the gateway took 13 s of processor time in place of 20, and answered half as many again |

`1758eccc` also refills a heavy flood's window only once a third of it is free, since each small request costs both ends a frame. That made `a_heavy_flood_that_is_seconds_late…` pass again beside gaps, as did a fifth, and a ninth did not.
It was tried on that test's seed alone, and three seeds of one build differ by a tenth, so **its gain is unproven.**

The trial's table let rows stay owed for good. Here a row has a place for a record and one for a hold, and is swept once both have ended.

**A wrong reading.** The trial found 85% "rebroadcast". That counter also has each batch that waited for room at its peer and was then announced for the first time.
Only about one in a hundred really went twice. It had a false match, so its last member waited behind the whole window, and the gateway took it to have been passed over.

## The tenfold surge

    taskset -c 0-5 tidewire-lab testnet scenarios/peak.toml --nodes 100 --rate 2000 --warm-up 8s --duration 34s --data-dir /dev/shm --seed 9101
        --set 'fault=[{kind="surge",at="4s",lasting="15s",degree=10}]' --set 'load.patience="3s"' --set 'limits.resume="15s"' --set 'drain="20s"'

A trace of 80 nodes showed why so much gets in. The limit came 4.5 s after the surge began. At 2.7 s the network was 2.7 s behind, and listeners reported 0.5 s: each measures one hop, and a payment queues at every hop.

So I had a listener that is short of processor time, in a flood of 2.5 times the usual, report up to three times its lag.

| p99 in seconds, on the quiet machine | Seed 9101 | 9102 | 9103 |
|---|---|---|---|
| 0.2.1 | **17.9** | 11.4 | 14.5 |
| Now | 12.1 | **15.6** | 12.9 |
| Reporting the whole way, twice | 11.6, 14.0 | 9.8, 7.4 | 9.6, **17.8** |
| A pause of half in place of the surge: now; reporting the whole way | 3.1; 3.0 | 2.7; 2.2 | 2.7; 2.1 |

All were served again within 7 s, and 9 s with 0.2.1. The median gains 2 s, but two runs of one seed differ by 8, and the limit of 15 s is still missed.
It could also refuse a surge that slow machines would have carried once their links had opened, which I could not try. So `e6ba6290` removes it. It is `ddaeb130`.
