# Only the node writes in its pool

**Status:** current.

## The problem

The runbook had operators restore a backup by putting its files into `pool`. So the store had to guess what each file there was: its own, damaged, another history's, another pool's, or a copy that had paused and might go on in any of four ways.
Each guess had a hole, and each patch of a hole needed a mechanism: partial files, holes, leases, `.rest` files, spares, two kinds of signature, and the ranges that a repair had dropped. The 30 cases that this change replaces were for 23 bugs.
[L15](../bugs/closed/L15-removed-while-being-copied-back.md) showed that it could not end. A disk that has lost a page and a copy that has yet to fill it give the store the same bytes, and need opposite answers.
[N33](../bugs/closed/N33-repair-on-a-full-disk.md) was the price of the guess on a full disk, and [W193](../bugs/closed/W193-another-historys-segment.md) that of histories sharing names.

A review of the known bugs proposed the missing principle: give the operator a command, `tidewire import`, and guess nothing from files that appear. The store then has two things left to do. It must know which files are its own without reading the others.
And its own must not be overwritten by somebody who copies files in all the same.

## Which names

| Option | Another pool's or history's file | A backup of a segment from while it grew | The form from before a rewrite | Verdict |
|---|---|---|---|---|
| The number alone, as before | Lands on the node's own | Lands | Lands | Needs the signatures and the dropped ranges, and only notices |
| A sealed file's name has its index's checksum, as the review proposed | Lands on the growing segment, since every pool begins with 1024 | No | No | Leaves W193 for the newest segment. Two histories that fetched the same payments in another order would share a checksum too |
| A random tag from the file's creation, and no renaming | No | Lands, and destroys the later OKs | No | Every backup of a running node has such a file |
| **Random numbers for each run, and a random tag at sealing and at each rewrite** | Once in 2^20 runs | No | No | Chosen |

Only the last was built. The others were rejected by these cases, and have no numbers.

A random tag is simpler than a checksum: a rewrite never renames over anything, so no step can destroy a file that has taken a name. A checksum would also let a start check a file against its name, but the count in the manifest and the number in each record's checksum already do most of that.
The random leap is one line, and made `part_from_copies` needless, by which an `adopt` kept a copy's segments from passing for the end of the log. It uses up the 2^38 numbers faster, so it stops at half of them, after about 260,000 starts.

## Which files are the store's

The manifest's entry names the file. The order of steps makes every crash state one that the manifest explains: the new entry, then the new name, then the old file goes, then the old entry. If a start finds both files, the one with fewer records is the segment, and the other goes through quarantine, which removes it unless it has more.
That needs no case for "the same file under two names", and is also right if a whole backup has been copied over the folder.

The growing segment has no entry, and that is where my guesses were wrong.

1. I first took it to be the lowest unlisted file after the last entry and the last run. Seed 44 of the store's search for faults put back a file whose segment had been rewritten and had expired. It was taken, and the real one disowned.
2. I blamed that on a loss of power between an entry and the next file, and added a sync. The seed still failed. The sync stayed, since that order is needed too.
3. Following it up showed worse: another pool's `.run` and `.count` files, as `cp -n` brings them, would have had the store disown the segment with its newest OKs.

So the watermark, which has a checksum by the pool's secret, now names each segment as soon as that has its file. The rule by names is only its fallback.

Two more finds came from tests that cut the power at every moment. An old entry that was removed without a sync came back. Once it hid that a deletion's renamed entry had gone, and once it made a file that had been renamed over a segment win against the rewrite. The folder is now synced after that removal.

## What it gains and costs

| | |
|---|---|
| Code | The two commits, this and W51's, add 972 lines to `crates/store/src` and remove 3,087. The store no longer has `unsafe` code |
| Syncs | Five more of the folder for each segment, and one of the watermark. The writer waits for two of the six. At the peak a segment lasts 20 s. Their cost was not measured |
| A file that was away at a start | Is no longer taken back by itself. The node warns, and denies what only that file holds until it is imported |
| A plain `cp` of a running node's pool | Can miss the newest segments, which are renamed meanwhile |
| A folder that is swapped or deleted | [Stops the node](../bugs/closed/L83-swapped-folder.md) |

## Old folders

A file under its number alone is valid in the new format, as one whose tag a crash has delayed. So the migration renames no segment, and the compactor's ordinary job does that afterwards.
What is left is to move `.partial` files, and segments that have no place in the log, into quarantine, and to remove the marks. Each of those steps leaves a valid folder of format 1, so no marker of a migration under way is needed. The new number in `format` comes last, and keeps the old programs out.

A segment with a `.rest` keeps its place: the rest had only an index. To salvage it whole would have been simpler to reason about, but repeats it to every follower and takes its room twice.

One thing about old files stays outside `migrate`: a stored digest of a stuffed slice is used only if a bit marks it as a set hash. That is part of the segment's format, and to drop it would mean rewriting every old segment.

## The leads

| Lead | Now |
|---|---|
| A compaction overwrites a backup | A rewrite has a fresh name, and removes the old one only if that still leads to the open file |
| A slow `mv` gets no spare | There are no spares. A file that is moved away is written again under another name, so it cannot be put back over that |
| A swapped folder is unsynced | [L83](../bugs/closed/L83-swapped-folder.md) |
| 64 MiB are promised unread | A stop promises nothing, and `proofreading.rs` is gone |
| A failed read of an index at a start gives 404s | Not found again. See below |

That last lead was noted before [W200](../bugs/closed/W200-finished-copy-is-denied.md) was fixed, whose 404s also followed a failed read at a start, so it may have been the same bug. That is a guess.
I started `c1710f9c` 48 times with reads of one segment's index failing: once, twice, four times or for good, from the first, second or third read on. The segment was sound, mended, put back whole, or had a `.rest`. Seven starts failed with an error, as they may, and none gave a 404 in 12 s.
By reading, a start that cannot read an index scans the records, and goes on without the file only in quarantine, where its stamps are in doubt. `whichever_reads_of_a_start_fail_nothing_is_denied` now holds the store to that.

## Checks

| Check | Result |
|---|---|
| The store's two searches for faults, 480 seeds each | Passed. The second now plays the operator, and imports a file that has come back as foreign |
| The first start on three pools from the real old programs, killed or cut from power after every change to the disk | All open whole, and no cursor skips |
| Real nodes on folders of 60,000 payments from both old programs, one with `.partial` and `.rest` files, killed 60 times in their first half second | All 12 copies opened whole. Both old programs then refused the folder, and changed nothing |
| The independent check of promises: its nine trials of crashes, wiped and spoilt folders and bad disks, on three cores | All kept |
