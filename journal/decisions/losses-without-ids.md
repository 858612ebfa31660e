# Losses without IDs

## The problem

Damage to a sealed segment's records leaves its index, and so the IDs. Three losses leave none: damage to an unsealed segment, a sealed one that has lost its index, and a whole pool.
Release 0.3.0 kept the first only in memory, the second as a count for each slice, and the third not at all. It relied on the pledge, which has only what no peer has confirmed.

Eight scripts of two tests showed six bugs. Four gave 404 for accepted payments (W1500 to W1503), and two stopped digests until expiry (H1504, H1505).
The same count was too easy to meet in one history, and could never be met in three others.

## The rule

1. A loss is in `pool/lost` before its signs are removed, and stays there until the pledge has synced it and it is proven to be back.
2. There are two proofs. A slice has the digest that it had before. Or the node has all that a *replica* does, which doubts none of those stamps itself.
3. Otherwise it ends by expiry, or by `forget missing`. For a whole pool, removing that or its mark does the same.

A replica is a peer that comparisons have shown to hold all that the pool had when they linked, and that has not been away while another peer brought more.
Which replicas can vouch is fixed when the loss is found, since any peer agrees with the pool afterwards.
A clean stop also saves the shares and digests of the unsealed segment, and so does a pool that is nearly full, every 5 s. If the watermark shows that nothing came later, its loss is as narrow as a sealed one's, and a backup can end it.
A node that has never had a peer needs no proof here: its pledge has all that it holds.

## The options

Only the last was built. The others were ruled out by reading, against those scripts.

| Option | Why not |
|---|---|
| Mend the counts: note which segments they stand for, and add new shortfalls first | That ends H1504 alone. W1501 and H1505 are in counting itself |
| A sum of hashes for each share, and nothing else | Void payments never come back, and any later payment in the slice spoils a sum. A sum for the unsealed segment would have to be written at each sync |
| End the doubt once the node has caught up with any peer | That is what 0.3.0 did in effect. A new peer has nothing, and agrees at once |
| Know earlier peers by their keys | A node without a `key-file` has a new one at each start, so a common restart would leave every doubt to expire |
| Know them as gaps do, by key or place | A place changes with each boot. A gap can wait for one peer and be given up, but here any of many will do |
| Keep one delivered payment as a marker, and doubt until that is back | It serves a whole pool, with no list of peers. But damage mostly spares the marker |
| Seal the newest segment at a clean stop | It leaves kills and cut files, which lose the index too |
| A second copy of every ID | Exact, but 40 B more for each payment, on the path of each |
| **Digests, and replicas known by their folder's name or pseudonym** | Chosen. Both names outlast restarts and reboots, and are new with a wiped folder. No message changes, so peers of 0.3.0 can vouch |

## Wrong guesses

- That an earlier peer is one that was linked at some time. One that left an hour ago lacks that hour, and one that linked a second ago may lack everything. Hence `until`, and the comparisons before a peer counts.
- That a replica has to have confirmed the very positions that are lost. Comparisons lag by seconds, and a cut file loses its end, so nobody could vouch after a kill.
- That the doubt could live in the pledge's head. Then a kill could end it and leave the counts, which are in `lost`, with nothing to end them.
- That a peer always says what it doubts before it answers. It learnt that only at its first tick, and a link can come sooner. In one of the first two runs of W1503's case all three nodes still denied. A relay now knows from its start.

## Replicas that cannot vouch

A peer may have been behind when it left (W1506), or have lost its own pool since (W1483). Again only the chosen options were built.

| Option | Verdict |
|---|---|
| A node that gives up its pool takes new names | Gaps know a peer by the same names. It would pass for its own namesake while it runs, and a fresh start would leave lasting gaps |
| **Wait for a marker too: a delivered payment from the end of the old pool** | Chosen. It needs nothing of the peer, and so works beside 0.3.0 |
| Count only what each replica has confirmed | After a crash under load, none has confirmed the end of the log |
| **Count that for one that has left, and let it vouch together with all that were linked since** | Chosen. Between them they have all that any peer had, so a network that dies node by node still recovers |

- **A wrong guess:** that the marker could be the pool's last payment, whatever it is. If that was the only copy, all stamps stayed in doubt, and four older cases failed. So it is the pledge's last if a peer has had that, and otherwise the last that a comparison has confirmed.
- **Another:** that five reviews a second are as good as one at each tick. A peer that stopped within a second of its first payment was gone before its handover was counted, in 6 of 40 runs on two cores. A link that has ended now has a last review, and none of 40 failed.

## Reading what is aside

Tests found three more ways for a peer to vouch for a pool that it had not had (W2020, W2027, W2029). In each the old pool lay in the node's folder, so the node was guessing at what it could have read.

| Option | Verdict |
|---|---|
| At a clean stop, count only what comparisons have confirmed | Not built. Under load no peer is confirmed up to the log's end, so each fresh start would wait for all former peers |
| Look only for the other pool's last payment | Not built. That is the marker again, and new payments overtake a backlog |
| **Read all of it, and wait at whatever is not back** | Chosen. It takes a thread and 1,024 IDs of memory, and is exact. If the pool is sound it needs no peer, which also ends T1862 |

Replicas and markers remain for what cannot be read: damage, and a pool that has vanished. The reading was not timed on a large pool.

## What it costs

Nothing on the path of a payment. Five times a second each linked peer is looked up in a map. `replicas` takes about 36 B for each name, for at most 1,024, and is written at most once a second.
A stop hashes the unsealed segment's slices, which was not timed. In a network of 11 with discovery and 200 payments a second, on two busy cores, all gave digests again 0.9 to 2.8 s after a kill with a cut segment, and 2.7 to 4.6 s after a fresh start.
While its pool is in doubt, a node compares all of it with each peer once.

## What is left

- A replica that is linked at a crash is taken to have what had come. If it had just fallen behind, and every other holder has gone, it vouches for what it never had (W1803). So does one whose whole folder has gone back (W473).
- A folder of an earlier release has no list, nor has one whose list is damaged. So there is no replica for a loss that its first start finds. To count any peer that it dials was a wrong answer (W2033).
- Two nodes that both have such a loss in the same stamps cannot vouch for each other. Without a third they refuse until expiry or `forget missing` (T1507).
- The watermark is not synced for what peers have sent, until a client needs that. So after a loss of power, damage to those last records passes for a torn end, and leaves no doubt.
