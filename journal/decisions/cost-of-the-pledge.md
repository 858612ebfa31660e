# What the pledge and its witnesses cost

**Status:** current. It amends [letting-go](letting-go.md).

## Syncs for peers

A peer's question took two syncs on the writer's thread, up to five times a second, beside four that secured what peers send. On a disk whose syncs take 0.34 s, an OK has 0.12 s to spare, so one in five was refused ([T1479](../bugs/closed/T1479-peers-syncs-make-a-slow-disk-busy.md)).

| Option | Verdict |
|---|---|
| Hold both kinds to a fifth of the disk's time, as the tester proposed | A fifth of the clients would still wait behind one |
| Leave their time out of a client's 0.8 s | An answer is promised within a second |
| Secure nothing on a slow disk while there are clients | The first client after a pause is refused all the same |
| **One sync for both, which runs beside the writer if the last took over 5 ms** | Chosen |

Linux tells only one of two syncs of a file that a write has failed. So an OK waits for the outcome of the other, which began earlier.
The watermark follows such a sync without one of its own. It used to move only for a question, and a start needs it to tell damage from a torn end.

## Packets

Each question of custody, and each answer, had a packet of its own, which costs each end some 80 µs. A listener at the peak got 20 questions a second.

| Option | Verdict |
|---|---|
| Answer unasked, with the next receipt | It halves the messages, but not the packets of a quiet link |
| Ask once a second | A kill would leave four times as many letters |
| **On a link that has carried anything in the last 70 ms, wait to leave with the next message** | Chosen. A batch follows within 60 ms. A quiet link is as prompt as before |

A question hastens a sync only if the log has had none for 250 ms. Otherwise the next one answers it, so questions add no syncs under load.

## Resting

A pledge that allows OKs without a sync cannot show, after a loss of power, that it has them all ([T1487](../bugs/closed/T1487-power-loss-and-damage.md)).
So after 2 s without one it is synced as complete, and must be synced again before the next. Done in turn, that would give each OK of a quiet gateway a third sync, and bring T1479 back.
The upkeep's thread therefore does it as the submission comes, beside the pool's syncs. A run's first OK gains the same.
Letters do not rely on a rest: all beyond the pledge still counts as pledged, since the folder may have gone back to it.

## Figures

All are from two cores of a busy machine. *Before* is `d505188a`.

System calls of a dialler on ext4, by `strace`, while its peer floods 1,000 payments a second. One run each.

| | 0.3.0 | Before | Now |
|---|---|---|---|
| Without clients: syncs a second | 0.4 | 11.0 | 4.4, and one more since [W1860](../bugs/closed/W1860-relay-forgets-how-far-its-pool-had-come.md) |
| The same: writes to the pledge | 0 | 9.6 | 8.4 |
| 50 OKs a second: syncs for each | 2.04 | 2.09 | 2.05 |
| The same: writes to the pledge | 2.25 | 2.69 | 1.44 |
| One OK after another: syncs for each | 1.02 | 1.04 | 1.08 |
| The same: writes to the pledge | 2.04 | 2.12 | 1.27 |

A pledge of up to 64 rows is one write with its head, and nothing is written ahead of the log unless a peer's payment has come. The four syncs that are left are the price of [W1211](../bugs/closed/W1211-relayed-payments-are-denied-after-a-power-cut.md).

A gateway with nine tenths of 30,000 payments a second, and one peer, in memory, with thin LTO. Two runs each. *Now* has other changes too, so only these rows are the pledge's.

| | 0.3.0 | Before | Now |
|---|---|---|---|
| The gateway's memory after 34 s, in MB | 108, 110 | 213, 216 | 111, 113 |
| The share of both nodes' samples in the pledge, its witnesses and the replicas | 2.2%, 2.2% | 4.2%, 4.1% | 2.7%, 3.1% |

The memory was [T1802](../bugs/closed/T1802-gateway-keeps-memory-for-each-ok.md). The time was that, and a walk through the whole list for each sync with a repeat. The list is now kept in order, and searched.

Sharing packets, and reviewing the replicas five times a second, were timed together: ten nodes at 1,000 a second, the builds for development side by side, three seeds.
A listener's relay thread went from 62.7, 60.6 and 60.2 ms a second to 61.3, 59.7 and 58.5. A dialler's went from 32.7, 33.0 and 34.4 to 31.9, 33.1 and 32.4.

**What is left.** The upkeep wakes five times a second, which takes 0.5 to 0.8 ms, or 3% of a dialler at 200 payments a second. To wake less often would leave struck payments in the file for longer, and so make more letters of a kill.
At a gateway each payment takes a lock and a row, which is encoded twice. Handing them over by the batch would save at most 0.7%, by the profile, and was not built.

## The search

The [search](letting-go.md#the-search) passed on 10,000 fresh seeds, from 7,100,000 on, with one call in 100: 83,135 trials. It had all of these changes, and those of [false-letters](false-letters.md).
