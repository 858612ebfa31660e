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
