# What an import must have read before a folder may go

**Status:** current.

Status 0 of `tidewire import` lets the operator remove a folder, and ends a dead peer's gap. 0.3.0 gave it after reading only the pool. So retiring a node destroyed its dead letters
([L1250](../bugs/closed/L1250-retiring-destroys-what-expired-undelivered.md)) and hid a rollback ([W1251](../bugs/closed/W1251-retiring-overlooks-a-rollback.md)), and the wrong import ended a gap
([W1256](../bugs/closed/W1256-incomplete-import-ends-a-gap.md), [W1257](../bugs/closed/W1257-import-of-another-pool-ends-a-gap.md)): 450 of 800 accepted payments were denied.

Now one reader, `pledge/stopped.rs`, holds a pool against its folder for `import` and `verify`, and a gap ends only on proof about the very files of the run that left it.
The options below were weighed by reading, and only the chosen ones were built.

## The way out for letters

| Option | For | Against |
|---|---|---|
| Start the node, so that it files them | No new code | A node is often retired because it cannot start, as on a read-only disk |
| `dead-letters --remove` takes them from a stopped pledge | One command for all letters | It has to write in the folder. It has only this machine's clock, and one that is ahead would hand back living payments |
| The import gives them to the successor, which files them | No step for the operator | An older successor cannot, and going back is an import. An import into several nodes would file each letter at all of them |
| **The import objects, and `--dead-letters FILE` saves them** | It only reads the folder. It writes nothing until the clock is confirmed, and no letter twice | A new flag, and a second reading of the pool |

The runbook's procedures do not pass the flag. A file that is written without a word would be as unseen as before.

A network of one has no letters, though its pledge lists everything. Its folder looks like that of a listener that nobody has dialled, which has. So each run records which it is.
An older folder that has never had a peer passes for a network of one only if the destination is one.

A pool without its folder has no pledge. To object to all that has expired there would stop every restore of a bare pool, so that gets a warning.

## Which import ends a gap

| Proof | Is fooled by |
|---|---|
| The claim's last ID, as in 0.3.0 | Any pool that this has reached, and a backup from the 10 s in which it is not renewed |
| That, and the node lacked the ID before | Such a backup, and a third node that has got only part |
| The pool's tag in the claim | Every backup. It also needs a new message, and lets a peer know a node again after it has removed its `secret` |
| The node's key | A backup, if there is a `key-file`. Without one, the folder does not have it |
| **The run's name, the identity of its files, and the last ID** | Only a snapshot of the whole disk, inodes and all, from the last 10 s of that very run |

Peers already keep a run's name in each gap, so nothing changes on the wire. The folder keeps the last 16, since a node may have been restarted while it was cut off.

The first thought was to accept a copy if its files were made after the peer had left. But an old backup that is copied to the successor's machine is just that. So no copy ends a gap, which costs a `forget gaps`.

The node tells the command which IDs it awaits, and the command reads the pool again for them. That happens only if there is such a gap, and spares the node any state between requests.
Other kinds of gap do not end by an import: they have no last ID, and a relay's pool may lack what it has served and not synced.
