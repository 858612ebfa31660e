# "Cannot read" is not "not held"

**Status:** current.

- **The problem.** The store had two answers, held and not held. So a disk that was away for 5 s made a node store its pool twice, and publish a digest of a tenth of it. And nothing said which segments there should be, so one that was emptied passed as sound.
- **The choice.** A failed read is an error that every caller must handle, and a manifest of empty files lists each finished segment with its count.
- **The number.** Under 5,000 tx/s with reads failing for 5 s, a node answers `busy` meanwhile, and 2 s after the load ends it holds exactly one copy of each of the 88,000 accepted.

That figure is from two real processes, one with `audit/shim.c`. The options that lost were reasoned about, not built.

## A third answer

[An earlier fix](audit-of-durability.md) had kept failed reads from destroying data, but left one function that said "to every
caller, bytes that cannot be read are the same as bytes that are wrong". So a failed read of an index looked like damage, the
index was built anew from more failed reads, and the empty result was cached.

- *Say "held" when in doubt.* That confirms a payment that the node may lack, and admits a child without its parent.
- *Say "not held", but have no room meanwhile.* It needs no new type, and is right only if every caller asks about room last.
  A repeat with an old stamp would still hear `clock`, and its wallet would pay again.
- *Stop the node.* Simple, but one bad sector would then stop it at every start.
- **Return an error from `contains`, `entries` and `summary`, in the `Pool` trait too (chosen).** The compiler found each caller.
  The hash tree caches nothing on an error, so it needs no telling afterwards.

The store also has no room until the read works again. The protocol already knew how to wait for room and then catch up, so
it needed no new state. The compactor repeats the very read that failed before it rewrites anything: otherwise each
hiccup would copy every segment that it had touched, and raise the alert for damage.

Looking for siblings found two. A failed read of the watermark made damage look like a torn write, and cut the log there. And
reading past the end of a file that had been cut short counted as a failed read, though it proves a loss.

## A manifest of empty files

- *Gaps in the numbers.* Segments expire out of order, so gaps are normal.
- *The count in the segment's own name.* It goes when the file does.
- *One file, as in LevelDB.* It must be written before a segment is deleted, and a full disk is just when that must not fail.
- **An empty file for each finished segment, with the count in its name (chosen).** It cannot be torn, and removing it needs no room.
  It costs one more sync of the folder for each deletion. A folder without any gets them when it is next opened.

A file that is reported missing may come back, after its transactions have been fetched again. That is the one way left to
hold something twice, so `verify` reports it, and a node drops the later copies when it next sums up their slices.

## All the faults from one seed

`faults.rs` in the store's tests mixes kills, losses of power, full disks, failed syncs, failed reads, flipped bits, vanished files and wrong clocks.
Its first runs found three faults in code that had passed every single-fault test, none of which lost data:

| What happened | Why |
|---|---|
| A follower was told of transactions that damage had taken, and again when they were fetched | They were still in the cache of recent records |
| Expired records were counted as damage | The clock was put back in the middle of a rewrite |
| A sound file was reported as cut short | A sync had failed between a rewrite's rename and its bookkeeping |

After those, 1,440 seeds passed. Of six defects that I then planted, each failed between 1 and 21 of the 48 seeds that run by default.

## Testing that a sync is real

The simulated disk cannot show that the real one calls `fdatasync`, and a test without root cannot cut power. But Linux refuses to
sync `/dev/null`, or a folder in `/proc`. So one test makes the watermark a link to the first and opens the second, and expects both refusals.
