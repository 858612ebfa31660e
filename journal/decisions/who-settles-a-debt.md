# Only proof of identity settles a debt

**Status:** its rule of identity is current, and now ends [gaps](evidence.md), which have replaced debts.

## The problem

What a peer has shown stays owed until it arrives or expires, or the same peer is back without it. A node has a new key at each start, so "the same" was guessed from six things:
address, pseudonym, uptime, a folder's name, its age, and [where the node runs](where-a-node-runs.md). A wrong guess was a wrong 404 ([W47](../bugs/closed/W47-debt-settled-behind-a-balancer.md), [W98](../bugs/closed/W98-cloned-dialler.md)).

Both files argued that no fix was possible, since a clone says all that the original does after a reboot. That is true, but it only shows that the node must answer both alike. It had chosen to deny in both. It can as well refuse in both.

## The choice

- **The same key settles a debt, and so does the same path in the same boot.** Nothing else does.
- **A peer at the same address, or with the same pseudonym, only ends the wait.** Once it has been covered, and nothing has come for 30 s, the node is ready. The debt's stamps stay unproven.
- **A node behind a proxy now gives a place too.** It is one hash of the boot, the path and the proxy, so it has nothing of the machine.

That deleted the rules for uptimes, folders' ages, shared addresses and clones: 200 lines. `Folder` is still sent, since `c1710f9c` goes by it.

| | Guessing | Only proof |
|---|---|---|
| The stories of W47 and W98 in which the holder names nothing | Both deny | Neither does |
| The oracle's 600 worlds without places from 3 to 2399, in which every restart looks like a reboot: those that end with a node refusing in vain | 1 | 1, the same |

**A wrong guess:** that this would leave many nodes refusing. A peer that is back still delivers what it holds, and fingerprints and snapshots then prove nearly every debt, whoever it is.

## What it costs

- A debtor may be back after a reboot or on a new volume, and have lost what it showed, or have shown what no fingerprint proves. Its peers then refuse those stamps and whole digests until expiry, as if it were [gone for good](../bugs/closed/T33-unproven-for-a-lifetime.md).
  They are ready after 30 s, where it took a few. Two stories that passed are now expected to fail. A lost payment that had been [named](digests-and-names.md) stopped the digests already. A `key-file` avoids the rest.
- On a system that does not name its boots, every restart without a `key-file` is such a case.
- Within one boot, a listener knows a dialler again after a wipe, now also through a proxy ([H82](../bugs/open/H82-dialler-is-known-by-its-place.md)).

Two nodes that share a `key-file`, or that were cloned from a running machine's memory, are still one to their peers.
