# One record of the time, bans that count down, and disks that cannot overwrite

**Status:** current for the bans. [One record](one-record.md) has superseded the other files.

- **The problem.** What a node knew of the time lay in five files, which were saved at different moments so that 0.1.0 could still read one of them. That one had its checksum written in spaces and tabs.
  `bans.txt` could have none, so the node guessed whether a change was rot or an edit ([H36](../bugs/closed/H36-damaged-ban-is-lifted.md)), and each ban ended at a wall time ([H78](../bugs/closed/H78-ban-goes-by-a-present-peer.md)).
  Several of these took for granted that a full disk can overwrite a file.
- **The choice.** Only the node writes these files. Each is sealed, has a sealed copy, and is read from whichever is intact. `migrate.rs` alone knows the old forms, and only reads them, so an upgrade that is killed is done again.

## The time

`clock` has the reckoning, the evidence and the machine's uptime, as of one moment. That has ended the rules for a kill between two files.
It keeps two copies where some facts had three. If both are lost, a lone node whose clock is also ahead hides its pool, as one without any record always has.

## Bans

| Option | Verdict |
|---|---|
| Keep edits by hand, and tell them from damage by how many bytes differ | What `c1710f9c` did. An emptied file is both |
| Keep a wall time, and move it when peers confirm the clock | What `c1710f9c` did. It failed across a restart, and needed two more methods of the clock |
| Store the time left, count it down on the steady clock, and save it each minute and at a stop | Chosen. Downtime lengthens a ban, which errs towards keeping out |

The upgrade reckons what is left from when the node last ran, and not from its clock, which may be what is wrong.

## A disk that copies on write

A full btrfs or ZFS needs room to overwrite too, but can still remove a file. So a save that fails leaves its sign by removing one.

| What cannot be saved | The sign | The next run |
|---|---|---|
| The time | The copy of `clock` is removed | Waits to be told the time |
| Debts, of which there were some | `debts.txt` is removed, and its mark stays | Denies nothing older |
| The first debts | The spare of an empty `debts.txt` is removed | The same |
| Who has dialled it | `diallers.txt` is removed | Waits for as long as any dialler might take |
| That it has had a peer | The spare is renamed, if even that works | Is not the first of its network |
| The time of a first OK | None | That OK is not given. Before, it was given whether or not the save had worked |

The case `disk_that_cannot_overwrite_forgets_at_a_restart` stands in for such a disk by a limit of 0 on the size of files. It fails at `c1710f9c`, and passes now. No real btrfs was tried.

- **Not built:** creating a marker on failure, which needs room; and a mark that is always there, since operators' scripts take `debts.mark` to mean that something is owed.
- **Left as it is:** the list of unconfirmed submissions, which only saves time.
