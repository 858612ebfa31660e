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
