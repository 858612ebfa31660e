# A pledge before each OK

**Status:** current, but for what strikes a payment off, and for repeats. [A later decision](letting-go.md) has those.

A pool that has vanished, gone back to a snapshot or lost a record without a trace looks just like one that never held more. So 0.2.1 denied accepted payments in seven forms
([W349](../bugs/closed/W349-vanished-pool.md), [W372](../bugs/closed/W372-rolled-back-pool.md), [W471](../bugs/closed/W471-damaged-only-copy-is-denied.md)), each shown on real nodes, and once took a whole pool for a rollback ([T470](../bugs/closed/T470-restart-on-a-full-volume-passes-for-a-rollback.md)).
Its two witnesses came too late: a list in `state` that lagged by a second, and a note at a clean stop.

Now the node writes each transaction's ID outside the pool, after the pool's sync and before the OK, and strikes it off once a peer is known to hold it. [The store's page](../../docs/store.md#the-pledge) has the rules.
It costs two writes to the system's cache for each sync of the pool.

## What it holds

| Design | What happened |
|---|---|
| The last ID, and one range of stamps | The trial's design, which was never on `main`. It passed the four open cases in 120 more lines. But only the operator or an import can end its doubt. A busy node that loses its pool always has something in flight, so it and its peers would refuse digests for a lifetime, even once peers had brought everything back. Nor can a range tell [dead letters](dead-letters.md) from peers' payments |
| Every ID, without a bound | Not built. Two hours of the peak take 2.7 GB |
| **IDs up to 32,768, and ranges of positions and stamps beyond** | Chosen. A doubt ends by itself when the listed ones are back. A node that is cut off has few payments from peers among its own, so its ranges are nearly exact |
| A bit in each record that says "mine" | Not built. It changes the pool's format, and goes with the pool |

A receipt counts only if it says that the peer has *admitted* the batch. An orphan's does not, or a child could leave the pledge while its parent stays.
A comparison counts only for what it has covered: not the flood's stamps, not what was in flight, not what is about to expire, and never what the pool lacked.
The trial let any agreement clear all that was 5 s old. By reading, a node that linked again in a payment's last 2 s would then have lost it silently.

## When it is written

| Order | After a crash between the two |
|---|---|
| The pledge, then the pool's sync, or both at once | The pledge names what the pool lacks, which passes for a rollback |
| **The pool's sync, then the pledge** | The pool has something that has had no OK. That is harmless until its repeat gets one |

So a repeat's OK waits for the pledge too, unless that has been written. The pledge remembers where earlier runs may have ended between the two. The trial had left that open (`pool_goes_back_behind_the_ok_of_a_repeat`).
The thread that has synced the pool writes the pledge, which spares a wake-up. The relay's thread never does.

## A loss of power on one volume

To be exact, the pledge needs a sync of its own *after* the pool's. With both at once, the power can fail when only the pledge has arrived, which is what a rollback by one OK leaves.
The trial measured that second sync on two volumes: an OK took 0.78, 0.82 and 0.68 ms in place of 0.44, 0.52 and 0.37. There it is needed, since a snapshot of one volume changes nothing else.

On one volume, only a copy of the files can take the pool back, and a copy is another file. So the pledge is synced once a second, and records the inode and time of birth of itself and of the pool's watermark.

| After a loss of power | Verdict |
|---|---|
| Both are the same files | The pool is whole. All that lies beyond the pledge in the log counts as pledged |
| The watermark is another file | The pool counts as rolled back, and all stamps are in doubt |
| Both are other files | The whole folder has been copied. That is [W473](../bugs/open/W473-whole-folder-goes-back.md) |

What is left is a pool that is overwritten in place, after a loss of power, with a copy that lacks only the last second's OKs. Its files are then the very ones that an earlier loss of power leaves.
The files' `ctime` would show that, and was rejected: Kubernetes changes it at each mount, so every loss of power there would pass for a rollback.

A node that has given no OK in its run says so in the pledge, and its first OK has a second sync. Otherwise every relay that lost power, and stayed down for a `ttl`, would call its last second's traffic dead letters.

## What it costs

These are 0.2.1 against `639d8b0f`, with thin LTO, on three cores of a machine whose other cores and disk were very busy. The rows of one client had both nodes running, and changed between them after every ten OKs.
The others ran them alternately. A network of one, unless it says otherwise.

| | 0.2.1 | With the pledge |
|---|---|---|
| One client, on the disk: the median OK, in ms | 9.4, 8.3, 8.0, 0.78 | 8.0, 8.8, 8.0, 0.81 |
| The same: the tenth percentile | 0.65, 0.58, 0.75, 0.43 | 0.53, 0.61, 0.57, 0.42 |
| One client, in memory: the median | 0.078, 0.080 | 0.085, 0.083 |
| 64 clients, on the disk: thousands a second | 5.8, 19.4, 14.7, 12.6 | 11.1, 19.1, 16.1, 11.2 |
| The same in memory, where the client is the limit | 36.4, 32.9, 32.6, 19.4 | 28.8, 35.5, 28.6, 18.6 |
| Batches of 1,000 in memory: µs of CPU for each | 4.12, 4.22, 3.98 | 4.50, 4.35, 4.20 |
| The same at 75,000 a second, with a peer | 4.92, 4.88, 4.78 | 5.35, 5.28, 5.30 |
| The pool in memory and the folder on the disk: the median | 0.08 in all four | 0.39, 0.35, 6.7, 5.3 |

So on one volume an OK takes some 5 µs longer, which no disk's sync lets one see, and a gateway takes 7 to 11 MB more. On two volumes it takes one sync of the folder's disk more.
The figures for CPU include the other changes between those commits. Since then, striking off receipts no longer copies the list or searches it.

## What each part gains by itself

| Part | The case that needs it |
|---|---|
| Writing before the OK | `pool_vanishes_just_after_a_submission`, `rolled_back_pool_is_denied_after_a_kill` |
| Looking for the last ID, in place of a cursor | `snapshot_of_a_running_pool_goes_unnoticed`, `restart_on_a_full_volume_passes_for_a_rollback` |
| Entering imports | `vanished_pool_denies_what_was_imported` |
| Telling peers the range, as for a file in quarantine | `peer_denies_the_rest_of_a_large_vanished_pool` |
| The files' identities | `pool_goes_back_after_a_loss_of_power` |
| Looking for each listed ID after damage | `only_copy_in_an_unsealed_segment_is_denied` |

These were not run one by one with the part taken out. Each of the cases fails on 0.2.1.

## Three things that were only read before

- **A start that failed, as on a port in use, had already removed the note of the last stop.** The pledge is never removed, and is checked before anything else can fail.
- **Expired strays kept living ones off their list:** [N474](../bugs/closed/N474-expired-strays-keep-living-ones-off-the-list.md).
- **`lost` was saved without a sync of what had been mended:** fixed with [W471](../bugs/closed/W471-damaged-only-copy-is-denied.md).

## Wrong guesses

- That the file should have a new name. It keeps that of 0.2.1's note, which that release overwrites when it stops. So going back to it and forward again leaves no outdated pledge.
- That the ranges needed no way out but the operator. The case `pages_stand_still_in_a_rewritten_segment` flips a bit among 120,000 payments that no peer has, and sends that payment again. The node then refused listings for good.
  So each range has a sum of its members' hashes, which shows when they are all back. It proves nothing, and so errs towards refusing, if peers' payments lie among them or some have expired.
- That any repeat from an earlier run could be pledged anew. It takes no first hop, so only a comparison strikes it off again. In the outside check of the promises, nodes that kept crashing filed dead letters of payments that all their peers had.
- That expiry could rewrite the list like any other change. A network of one lists all that it holds, and would have written up to 1.7 MB five times a second. The head now says how far expiry has come.
