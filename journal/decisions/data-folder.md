# What the data folder says about its node

**Status:** current.

- **The problem.** The folder did not say which network its pool belonged to, so one start with `--ttl 2s` deleted 200 of 200 payments, and a staging pool could pour into the live network.
  It did hold the node's key, so two nodes cloned from one image kept evicting each other at a listener.
- **The choice.** The folder records the network's settings, and a node refuses others until `tidewire adopt` has checked the pool against them. The key is drawn anew at each start.
- **The number.** Two clones made 57 links to one listener in 20 s, and were never both linked at once. Now each makes one, and keeps it.

## The settings

`network`, `ttl`, `max-clock-error` and the validity rule are four lines of text in the file `network`. An empty pool takes any
settings, so that starting afresh needs no second step. "Empty" was first judged after hiding what had expired, by the very `ttl`
that was in question, so the store is now opened with nothing hidden.

The deliberate way could have been a flag of `tidewire node`. But every flag is also a key in the settings file, where it would
stay and switch the check off for good. So it is a command of its own.

It reads the whole pool, because a change is not always harmless. A child may be at most `ttl` younger than its parent, so a shorter
`ttl`, like a new rule, can make a held transaction invalid, and peers hang up on a node that sends one.

A folder from before this record takes the settings of its next start. Nothing in it says what they were.

## The key

Peers use the key to notice a second link to one node, or a link to themselves. Nobody pinned or trusted one then. A node that is to be pinned
now [names a key file](pins-and-bans.md).

- **Keep it, and tie it to the machine or the folder's inode.** A cloned disk image has the same inodes, and often the same machine ID.
  Not built.
- **Keep it, and add a number for each run to the Hello.** Peers would go by that number, and the key would do nothing.
  Not built.
- **Draw it at each start**, as BIP 324 does for each connection. Chosen. It also removes the only secret that a node had to keep,
  and a rename that was never synced.

A lasting key did one thing: a node that died without closing its links could take its own old slot at a listener. On real
processes, with the first frozen and a second started from its folder, one run each:

| Linked again after | Lasting key | New key |
|---|---|---|
| The listener has room | 0.3 s | 0.3 s |
| The listener is full | 0.3 s | 10.1 s, when the old link is given up as silent |

A machine that lost its power seldom boots within those 10 s, and a process that is killed has its links closed for it.

## Renames

The address book was renamed into place without syncing its folder either. It and the two new files now share one function that
does. The store's two renames were already followed by a sync.
