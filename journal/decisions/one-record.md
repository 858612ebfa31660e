# One record for all that the protocol keeps

**Status:** current.

## The problem

The protocol kept six things across a restart, through 16 of `Pool`'s methods, and so `Pool` named types from the layers above it.
The node kept them in 13 files: `clock` and its copy, four lists, `has-had-peers`, five spares and `debts.mark`. [Each had its own rule](small-files.md) for damage and for a full disk.
Only the time had a second copy, so one flipped bit in `debts.txt` stopped a node's denials until expiry. A kill between two files needed a rule of its own (W159).

## The choice

`Relay::saved` gives one value, `Output::Save` says when, and `Relay::new` takes it back. The node writes it to `state` and `state.tidewire-copy`, each with a checksum.
Both are padded to 200 KiB and overwritten in place, one after the other, so the file is its own spare.

| Option | Verdict |
|---|---|
| Write the two copies in turn, with a counter | Half the writes. But a torn write and damage to the newer copy look alike, so either every loss of power would cost the debts, or damage would lose one silently. Not built |
| Write both in full | In a heal the debts take megabytes, twice a second. Not built |
| Write the first in full, and abridge the second to its 200 KiB | Chosen. An abridged debt keeps its debtor, so it is safe, and can still be settled |
| Put `network` and `bans.txt` in too | A node that has lost those must not start, and one that has lost its state must. One file cannot do both |
| And `addresses.txt` and `secret` | The book takes up to 8 MB. The folder's age is that of `secret`. Operators remove both by hand |

A full disk that copies on write can only remove files. One sign would not do: a node that could merely not save the time would deny nothing after its restart.
So it removes the copy if the record is out of date, and the empty `state.complete` if it lacks a debt or the first peer.

## What it costs

- Operators could remove one file to overrule one thing. That is now `tidewire forget debts`, `missing`, `clock` or `peers`. A script that looked for `debts.mark` must look for lines that begin with `debt`.
- The padding takes 400 KiB, where the spares and the two copies of `clock` took 264.
- A node that loses both copies assumes that it has had peers and debts, even if it was alone.
- If the disk is full at the upgrade, two old spares become the copies. Until there is room the record has 64 KiB in all, and the debts come first.

## Tests

`state/tests.rs` takes over the situations of the tests of the old files. Tests that removed `clock` now call `forget`, and those that read a list read its lines in `state`.
Those that write a `debts.txt` or a `has-had-peers` are unchanged, since `migrate` adds any such file to the record.
The trial `nicked` no longer excuses a node whose debts were damaged.
That excuse covered the whole trial, and hid another failure, so **the trial now breaks one promise**: "a node says not_ready only for a cause".
While its four peers are restarted cleanly, one right after the other, a node refuses digests of stamps that are over 10 s old. `c1710f9c` does so too, with no file damaged.
