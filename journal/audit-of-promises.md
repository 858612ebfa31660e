# An audit of the promises, and of the tests that check them

**The problem.** The test network's checker shares the node's client and its authors' assumptions. The
[first audit](audit-of-durability.md) had a recorder of its own, which was not kept, and since then discovery, the client,
the commands and the runbook have made new promises. Someone who had written none of the code [listed them](../docs/promises.md),
and rebuilt the recorder as [`audit/`](../audit/README.md).

All runs below are `audit/run` on the optimised dev build and a real disk, at idle priority on a machine of 32 cores with a
load of 45 to 150. They say nothing about speed.

## What was wrong with the first recorder

- It remembered what a follower had heard across a wiped folder, so a cursor that skipped the refill would have passed.
  A stream is now judged folder by folder.
- It noted syncs by inode number, which a real file system gives out again at once. The mark is now on the file.
- Its proxy shared Python's lock with the judging. In my first run a restarted node had one peer after 17 s, and five of
  eleven never refilled their links, which I took for a bug in the dialer. With the proxy in a process of its own, the same
  binary passed, and that node had its links in 0.3 s.

One check of mine was wrong too: it compared a node's digest with its listing while `submit` was still adding to it.
Those are now compared on such nodes only once the load has ended.

## What it found

- **`verify` called a sound folder damaged.** A segment's index and its directory are synced in turn. A loss of power
  between the two left a file that recovery mends without loss, and `verify` exited with 3. Calling every short index
  harmless would also excuse a file that had lost its last records, so the index's first block must prove where they end.
- **No OK was lost, and no answer was wrong**, in any run without a planted defect.
- **A 90 s partition healed in 3.6 to 4.8 s** in three runs, though the only seed was dead and each side had filled its links.
- **More than one answer in 1,000 was `busy`** in three trials, which the audit counts as broken. The bursts came in the
  same seconds in four unconnected networks, and where the reason was recorded it was the disk, which they shared with
  compilers. That is the node doing as it should. The limit stands.
- **The recorder is slow when starved.** `storm` ran out of its 235 s in all four whole runs, and `discovery` in two.
  Run alone, on `3d1c359`, `storm` took 183 s and broke nothing, with 94,475 OKs. So no whole run has yet ended with status 0.

Reading the changes to the driver's wait for a sync, the validator, the hash tree, the clock, the store and the client found
no bug. It did find limits that nothing stated, which the list of promises now has.

## Can it fail?

| Defect | Found as |
|---|---|
| A build that answers before its sync (one line of `driver/batches.rs`), `--trial commands` | 4 of 7,918 OKs lost |
| `--plant short-sync` | 654 of 4,478 OKs lost |
| `--plant slow-heal` | 7,608 of 46,432 deliveries late |
| `--plant skipped-line` | 3 of 40,012 lines missing |
| `--plant lost-addresses` | The node that only dials never found a peer |

The last went unnoticed at first, when it struck only listeners: their old peers dial them, and so introduce themselves.

## Were tests eased?

Every change to a test, a scenario or the checker from `26d6844` to `1d7bf38` was read, apart from tests that were only added.

- **`sim-discovery.toml` was.** It demands that no link is missing at the end. As that proved slow to come, its warm-up went
  from 14 s to 29, 69 and 109 s, and its rate from 20 to 2. So a pass shows that the links are found in the end, and no
  more. At 14 s, [50 of 64,000 were missing](discovery.md#the-last-links-are-slow-to-find) among 2,000 nodes.
  The cause has [since been found](discovery.md#the-book-was-stale), and the warm-up is 14 s again.
- The three `fleet-*.toml` drain for 16 s, where it was 12 or 15. [No failure prompted that](fleet.md#mistakes), and their limits
  on delivery and healing are unchanged.
- The measurement in `crates/scale/src/short_ttl.rs` allows clocks an error of 5 s, where it was 1 s, so as to bear a stall.
  A transaction's life there is still 60 s.
- **links** is not judged when there are attackers. No earlier scenario has any.
- The checker's excuses for a stopped origin and for orphans of a wiped node were narrowed. Each now excuses only what it did
  before, or less. Four changes that undo a part of that each fail one or two of its tests.
