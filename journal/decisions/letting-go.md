# Letting go of an accepted payment

**Status:** current, as amended by [false-letters](false-letters.md) and [cost-of-the-pledge](cost-of-the-pledge.md).

Kills and losses of power lost nothing in 0.3.0, but its [pledge](pledge.md) and its [dead letters](dead-letters.md) leaked in a dozen ways (L1200 to W1215). Each had let go on less than proof: a receipt for an orphan, a peer's memory, a failed read, a letter that was not written.
Two rules replace them.

1. **Every OK is pledged, and leaves the pledge only once a peer has synced it, or its letter is synced.** Until then the pool keeps its bytes.
2. **A read gives held, gone or unreadable.** A job that fails is tried again, and the others go on.

## How a node learns that a peer has synced

Only the chosen design was built. The others were judged by reading.

| Option | Verdict |
|---|---|
| Have every receipt wait for a sync, as `until=relayed` does | No. Receipts are the clock of the sender's uplink, and every batch of every gateway would cost a sync. It does nothing for comparisons |
| Trust a peer that has not said `Full` some seconds later | No. A disk that hangs says nothing. It is kept for peers of 0.3.0, of which nothing better is known |
| Ask about one ID on the terms that make a peer sync | It would work with 0.3.0. But questions cross no circuit, and a comparison names no ID to ask about |
| **A message of its own: "say when all that you have admitted is synced"** | Chosen. One question vouches for all earlier signs on that link, of either kind. The protocol only carries it |

The first receipt for a batch and any comparison are *signs*, which wait by link (`node/src/driver/witnesses.rs`). A peer syncs at most five times a second for all who ask.

Comparisons used to count only when a whole pass had agreed, less a guess at what was in flight, and the handover had a guess of its own. Now each answer counts for just the ranges in which it shows that the peer holds all, and for what lay before a position of the log.
That one rule also covers circuits, a peer's own probes, and a heal that is only half done.

## Repeats and imports

The first pledge left them out, since they have no first hop and so made false letters. That confused two questions: whether a loss must be noticed, and whether a letter is due.
A row now answers the first, and has a flag for the second. The flag is set if a receipt or a comparison had covered the payment, or if the import's source says so.
For that every node keeps what peers are known to hold, as a position for each range of stamps (`pledge/held.rs`). The same record spares the middle of a range its letters, beyond the 32,768 that are listed.

That a payment came from a peer does not set the flag. That peer may never have synced it.

## A folder that goes back without its pool

| Option | Verdict |
|---|---|
| Go by the file's inode, or by a run that the pledge does not know | A snapshot of a volume keeps the inode, and may be of the same run |
| A counter of OKs in the pool | Exact, but it needs a file that 0.3.0 would report as foreign, and a write for each OK |
| **Take all beyond the pledge for pledged, and write its head before each write to the log** | Chosen. After a kill there is then nothing beyond it |

After a loss of power there is, for up to a second. On one volume a run without OKs is trusted as before, since no snapshot can take the folder back alone.

## Letters that cannot be written or read

0.3.0 let the pool delete them at once, since that may be what makes room. But on two volumes it makes none, and on one it need not be needed.
So the pool keeps them until it has itself had no room for 2 s. Only then do they wait in memory, and the head counts them for the next start.
Room that is reserved for letters was not built: it saves the first few, and costs every node that room.

## A loss of power at a relay

| Option | Verdict |
|---|---|
| A gap for each peer after an unclean end | Exact, but a site that is killed would refuse four minutes of stamps until its last peer is back. A death that loses nothing must leave no lasting gap |
| Have a read wait for the sync | Exact for `GET`, but a waiter is promised its answer within 100 ms |
| Sync without a pause | Every relay would sync for each batch of the flood |
| **Sync each 250 ms, and at once when a client reads what is not synced** | Chosen. It leaves the window that the promises except, and what a kill takes anyway |

Those syncs leave the watermark out, which halves them. Nothing beyond the watermark has had an OK.

## The search

`pledge/tests/faults.rs` tells a seed's story on two simulated disks, fails one call, and then kills the node, cuts its power or stops it. It has the real store, pledge and letters, but no protocol: peers' signs are given to it.
CI fails every call of one story, and a sample of twenty more. These old faults were put back one at a time, and tried on seeds 0 to 99 with one call in 60:

| Fault | Trials that failed, of about 1,380 |
|---|---|
| A failed read is taken for gone (L1204) | 7 |
| A letter leaves the pledge while it is in memory (L1205) | 4 |
| What lies beyond the pledge is not pledged (L1207) | 66 |
| A pool that is set aside is not searched (L1201) | 480 |
| A repeat is not pledged (W1210) | 269 |

| Fresh seeds | Trials | What failed |
|---|---|---|
| 10,000, one call in 150 | 56,000 | One. A disk that could not even overwrite the pledge lost the count of letters in memory. That count is now logged, and the oracle accepts the log |
| 10,000 more, one call in 100 | 84,000 | One. The folder went back, and the same start could not open a segment. Fixed, and that seed is in CI. The 10,000 were not run again |

By reading, two holes are left, and neither has been shown on real programs. What is salvaged from quarantine during a run gets a new position, and so leaves a *range* of the pledge; a row follows it. And a folder that goes back does not pledge a quarantined file if nothing else lies beyond the pledge.

## What it costs

These are `4e3551fe` against the commit before its two, with thin LTO: a gateway and one peer on a disk, with their client, on three cores of a very busy machine. Both builds ran side by side, and took turns.

| | Before | After |
|---|---|---|
| One client: the median OK, in ms | 2.01, 1.81 | 1.96, 1.80 |
| The same for a repeat | 0.59, 0.63 | 0.68, 0.74 |
| Bursts of 200,000 in batches: thousands a second | 277, 352, 312; 250, 266, 279 | 251, 286, 282; 264, 267, 302 |
| The gateway's CPU for each, in µs | 6.5, 5.1, 5.6; 6.8, 6.1, 5.6 | 6.5, 6.0, 6.0; 6.7, 6.1, 5.7 |
| The peer's | 4.3, 3.6, 4.1; 4.5, 4.2, 3.9 | 5.1, 3.9, 4.0; 4.9, 4.2, 4.1 |

So a new OK takes no longer, and a repeat 0.1 ms longer. The rate is 5% lower on average, which is within the spread, and the CPU 4 to 7% higher. The highest steady rate of a network was not measured.
Under a heavier load on the machine, a later build for development answered `busy` to a third of two bursts in three, where an earlier one did not. That had other changes too, and was not traced.

## Wrong guesses

- That signs could be applied at the next round. A retired peer's last ones then struck off what its import had just pledged, in two runs of three.
- That a repeat needs no sync of the pledge on one volume, like a new payment. The search showed that its row lies *before* the point from which a start takes all for pledged.
- That only what the pool holds must keep it from deleting. The search showed that a file in quarantine goes with its slices.
