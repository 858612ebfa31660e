# Never delete data because of a fault that may be temporary

**Status:** current. In prepared space an OK now takes [one sync](one-sync.md).

- **The problem.** Our tests covered kills, pauses, partitions and losses of power. Someone who had written none of the code gave real nodes wrong clocks and failing reads, and found seven faults, three of which lost accepted data.
- **The choice.** A clock that jumps ahead hides transactions and does not delete them. A read that fails is not taken for damage. And the record of how far the log is synced is itself synced.
- **The number.** Reads that failed for 1.5 s had lost 200 of 200 transactions. The one remedy with a price, a second sync, adds up to 0.6 ms to the median OK.

At `a265040`:

| Fault | What happened | Why no test of ours saw it |
|---|---|---|
| Reads fail for 1.5 s | 200 of 200 lost: the compactor rewrote the segment from zeros | Our simulated disk had bad sectors, but none that got better |
| A restart with the clock 3 h ahead | 200 of 200 deleted on opening | The protocol's tests moved the clock of a running node; the store's believed any time that they were given |
| That clock is put right | `clock` for every submission, until a restart | "The time of expiry never moves back" was a stated rule, so the tests enforced it |
| A loss of power and one flipped bit | 190 of 200 cut off, and nothing logged | We knew, and had listed it as a limit. Power and damage were tested apart |
| A repeat of a damaged transaction | `accepted`, and then 404 | Damage was tested in the store, and repeats in the node |
| A folder restored from a copy | A cursor skipped 100 of 300 | Segment numbers followed the clock to prevent it. That was reasoned and never tested, and restarts outran the clock |
| A body that takes a minute | `invalid`, on which a wallet gives up | No test waits a minute, and we took it for the client's fault. A paused node does it too |

Most lie between two parts that were each tested alone, or in a fault that ends. Each now has a test. Only the chosen
remedies below were built; the others were reasoned about.

## Clocks: hiding is not deleting

Nothing inside a node can tell a start with a wrong clock from a long downtime. The first must lose nothing, and after the
second nothing expired may be served. So the clock decides what is *hidden*, which can be undone, and deleting waits for
a time that is certain: the steady clock has covered a whole life, or most outbound peers have reached it.

- *Stop when the clock is far beyond the last admission.* That stops every node that was down for an evening.
- *Ask whether peers agree within some tolerance.* Whatever the tolerance, a jump just inside it expires things that much
  too early. The earlier of our clock and theirs needs none, and no liar can move it forward.
- *Believe a jump that only undoes a jump back.* A clock that flaps between two sources would be believed at its worst.
  So a node with no outbound peer still keeps things too long after that, which breaks no promise of an OK.

The catalog used to forget a slice as it expired. It now lists whatever is in the files, so the time of expiry can move either way.

That made a new way for a cursor to skip: past something hidden that later comes back. I first wrote it down as an
exception, and the audit rightly refused it. Voiding all cursors whenever a run begins with something hidden would do so
at nearly every restart. A cursor names the newest slice that was hidden from it instead, and is void only if that is back.

## A failed read proves nothing

Retrying for ever would leave a real bad sector in place, and its transactions never fetched again. A sector is given up
after 5 s, and only if it fails between two good reads of a file that has just been synced. Fixing this showed two more
victims of the same mistake: recovery cut the log at a failed read, and a follower skipped what it could not read.

## The watermark is synced after all

The audit suggested keeping intact records behind a torn write if their parents are held. That still drops acknowledged
children of a damaged parent, and gives up the rule that a crash leaves a prefix of the log. Syncing the watermark before
the OK leaves nothing to guess, for a second sync. On a virtual disk of a busy machine, two runs each, in turn:

    cargo run --release --example intake -- 127.0.0.1:7401 16 1 500 4

| | OK at p50 | at p99 |
|---|---|---|
| One sync (`a265040`) | 2.0, 2.4 ms | 3.6, 4.3 ms |
| Two | 2.6, 2.6 ms | 5.7, 4.8 ms |

A disk whose syncs are slow pays more: up to twice the wait.

## Cursors name their run

[Recovery](store-recovery.md) had avoided a list of epochs. A random jump in segment numbers would not do, since a
restored pool can later grow past the stale cursor. The list turned out cheap: an empty file for each run.
