# The store's recovery: telling a torn write from damage

**Status:** current, but a gap beyond the watermark [may now be damage](one-sync.md).

- **The problem.** A scan that meets a bad record has two right answers. After a loss of power, what follows may be the child of what was lost, and must go. After damage, it may have been acknowledged, and must stay.
- **The choice.** A file of its own records how far the log has been synced. A gap before that watermark is damage, and one after it is a torn write.
- **The evidence.** The tests cut the power after every write. They caught 14 of 16 planted defects at first, and all now.

## The options

These were reasoned about, not measured.

- *Always stop at the gap.* One flipped bit loses up to 64 MiB of acknowledged transactions.
- *Keep what follows if its parents are held.* That drops acknowledged children of a damaged parent.
- *Put the synced length into later records.* The last batch before a quiet spell is never covered.
- *Put it into the segment's header.* Every sync then writes a second page.
- **Write it to a file of its own after each sync, and never sync that (chosen).** It is exact after a kill, and too low
  after a loss of power, which only matters if damage strikes the same few seconds of the log. An
  [audit](audit-of-durability.md) made just that happen, and the file is now synced too.

## Smaller decisions

**A failed write is retried and a failed sync is final.** The bytes of a write are still in memory, so a full disk needs
no special case. After a failed sync Linux may call the lost pages clean, so recovery writes everything beyond the
watermark again before it syncs. Without that, a restart could acknowledge a repeat that is only in the cache.

**Positions are never reused.** A follower can see a record that a crash then takes. Cursors with an epoch would handle
that, but would need a list of epochs. Each run starts a new segment with a much higher number instead. That was not enough, and [cursors now name their run](audit-of-durability.md#cursors-name-their-run).

**Survivors are rewritten in place**, and each record carries the offset that it first had. Appending them to the log
again would put parents after their children. Punching holes keeps offsets, but at 4 kB for each survivor and only on
some file systems. Rewriting also fixes damage, so there is one mechanism. With a lifetime of a minute, the disk
peaked at 1.33 times the bodies both with survivors and on a node that joined late:

    cargo run --release -p tidewire-store --example fill -- /dev/shm/pool --count 1050000 --ttl-s 60 --paced --far-ahead 0.001
    cargo run --release -p tidewire-store --example fill -- /dev/shm/pool --count 1050000 --ttl-s 60 --paced --backlog-s 60

With the clock running 70 times too fast (`--count 2000000 --ttl-s 120 --backlog-s 120`) it touched 1.46.

## Do the tests notice?

The simulated disk keeps an image after every change. The tests cut the power at each of them, and again at each step of
the recovery that follows, and fail each sync in turn. They all passed at the first attempt, which proves little. So I
planted 16 defects, one at a time: each sync left out, the gap rule turned either way, no second write in recovery, no
secret in the checksum, positions reused, a stale summary trusted, a failure forgotten.

The tests caught 14, one of them only by the random test. They missed the folder's sync after a rewrite, and a successful
write clearing a failure that the compactor had met. I added tests for those three (`b74737b`), and all 16 are caught now.

Two bugs were found by reading, before the tests existed. A summary counted as current whenever its count matched, so
losing one transaction and gaining another revived an old one. And a rewritten segment that had lost its index forgot
that its records had moved, so a cursor into it could skip.

## What mutants showed

`cargo mutants -p tidewire-store --shuffle` at `aceec39` was stopped after 689 of its 1,241 changes, of which 603 compiled. The tests
missed 116. Among them: the real `remove` doing nothing, a follower that skips records when its segment is compacted, sealed rows that count
against the room for ever, and most bounds on memory. `memory.rs`, `upkeep.rs` and a few tests beside them brought that to 75. Those
that remain are nearly all sizes of buffers, choices that change only speed, log lines, and `<` against `<=` where the two cannot differ.

Look at which test caught each mutant. The first counts were too good: the seeded fault test failed for other reasons, and was
credited with 39 mutants that it cannot see. One reason was the test's own. It expected one reading of the pool to meet all damage, but
a record that is still in memory hides the damage under it until newer records push it out.
