# Importing a pool

**Status:** current, but for its verdict, which now goes by [a balance](import-by-balance.md).

- **The problem.** Operators put files back by copying them into `pool`, and retired a node on the word of its stop. No rule can tell a paused copy from damage ([L15](../bugs/closed/L15-removed-while-being-copied-back.md)), and the stop's all-clear never came at the peak's size ([T77](../bugs/closed/T77-large-pool-gets-no-all-clear.md)).
- **The choice.** `tidewire import` reads the files from outside and sends their transactions through the API. The node judges them as a peer's. The command keeps no state: it asks the node what that cannot read back, and sends that.
- **The number.** Five million payments of 400 B take 11 s on four cores, from memory to memory.

## Sending only what is lacking

Exit status 0 lets an operator remove the only copy, so "the node has it" must mean synced and readable.

| Option | Why not |
|---|---|
| Send everything. A repeat is read back and `accepted` | Right, but retiring a node sends 20 GB to a successor that lacks a few hundred payments |
| Compare digests with `partial=true`, by range | A digest counts what is held but not synced, and what is damaged but not yet read. The source's IDs would also have to be sorted first |
| **Send the IDs, and have the node read each back** | Chosen. It is a tenth of the bytes, and the very check that a repeat's OK rests on |

The first two were only reasoned.

What has expired is not sent either. The command cannot judge that: its own clock may be the wrong one. So it sends the newest of a batch's stamps that look expired, and the node's word on that one holds for the older.

## Parents first

The log is in the order of admission, so reading it in order gives parents first. Two things break that.

**Batches overtake each other,** since six are in flight. The first plan had the node answer an import at once, and the command send again what was refused. On paper that falls back to one batch at a time as soon as wallets chain their payments, with most batches sent twice. So an import waits for its parents as any submission does, which took one more field in the waiting room.

**After damage a parent lies behind its children.** Keeping the refused children in memory has no bound. The command reads the files again for as long as a pass brings anything and some child is refused. From the first refusal on it sends one batch at a time with `wait_for_parents=false`, or each would wait 8 s in vain.

## Imports take no first hop

Five million first hops would be a flood storm, and would turn the node's own clients away. Peers find an import by their next comparison, as they would a healed partition's backlog.

## Saying that an import has expired

That verdict lets the operator remove the files, so it must not rest on a clock that is in dispute.

**A wrong guess:** that it should take the same time as deleting does. A new node with no peer has no such time until it has accepted something, and a log begins with its oldest records. So restoring a backup into an empty network stayed `busy` for ever. It now goes by the earliest credible time, and a node that has nothing but its own clock goes by that.

**Another wrong guess:** that the node's word is enough. A user's trial imported 600 living payments into a lone node three hours ahead, and into one with a shorter `ttl`. Both runs ended with `Complete`, and the runbook went on to `rm`. Now the `ttl` in the pool's label and the command's own clock must agree, or the status is 1. Files without a label, such as the first release's, count as having the default `ttl`. The same trial found that a path with two pools in it, as a second `cp` to one name leaves, was imported in part with status 0. That is now refused.

An import cannot tell a pool that is three hours old from one that a lone node filled by a clock three hours behind. That is [L10](../bugs/open/L10-one-wrong-clock.md). The command prints how many had expired.

## A file without its folder

A record's CRC starts from the pool's secret, which is in `format`. But a CRC can be run backwards, so any record gives a secret that fits it. A damaged record gives a wrong one, and trusting that would import bytes that no client sent. So a secret counts only if the index or a second record agrees with it. Among those, the one that covers most bytes wins, which a record that poses within a payload cannot.

For a whole pool, `verify` runs beside the import. Only the manifest knows of a file that is gone, or tells a torn write from a loss.

## A pool within a pool

The command first read only `PATH/pool`, or else only the files in `PATH` itself. `cp --archive pool "$backup"` puts the second backup inside the first, and starting afresh leaves `pool.TIME` in the data folder.
In a trial of each, it imported 100 payments of 700 and exited with 0, which says that `PATH` may be removed. It now refuses a `PATH` that has segments in any other folder, and names both.
Importing them all would save a step, but the other may be a test network's. The case is `import_overlooks_a_second_pool`.

## What it costs

Five million payments of 400 B, with the dev profile, in one run each on a crowded machine:

| | Into an empty node | Again, sending nothing |
|---|---|---|
| Two cores for the command and the node, on a disk, with chains (`import_of_five_million`) | 73 s | 19 s |
| Four cores, in memory | 11 s | 18 s |

The second run is no quicker, since the node reads each record back and hashes it. That is what exit status 0 rests on.
