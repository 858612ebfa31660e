# Where a node runs

**Status:** superseded by [only proof of identity settles a debt](who-settles-a-debt.md), which keeps the first row of the table.

A debt ends when its debtor is back and has been covered. Without a `key-file`, a node was known again by its folder and its address. That cannot tell
a wiped listener from a new one behind the same load balancer ([W47](../bugs/closed/W47-debt-settled-behind-a-balancer.md), [T47](../bugs/closed/T47-wiped-during-a-pause.md)),
or a restarted dialler from its clone ([W98](../bugs/closed/W98-cloned-dialler.md)). And a wiped dialler was never known again ([H66](../bugs/closed/H66-wiped-dialler.md)).

So each end of a link now gives three hashes: of its host name and machine ID, of its boot, and of its folder's path and volume. Only one node at a time runs from one path in one boot.

| They give | They are |
|---|---|
| The same three | the same, whatever the folder |
| The same boot and the same folder, on another path or volume | two: one is a clone |
| Another boot and another name | two |
| Anything else | decided by the folder, as before. It may have been a reboot, or a new container or volume |

The path alone once decided within a boot, which was wrong both ways: [W149](../bugs/closed/W149-volume-on-the-same-device.md) and [H69](../bugs/closed/H69-new-volume.md).

## What it does not tell

- Two machines with the same host name and the same `/etc/machine-id`, or none.
- Two nodes on one machine that have different folders.
- A node of an earlier release, one that is not on Linux, or one that uses a proxy, and so says nothing of its machine.

## What it costs

- About 30 B each way on each link, behind feature 8,192, and 80 B for each debt.
- A node without a `key-file` that is moved to another machine or path counts as [gone for good](../bugs/closed/T33-unproven-for-a-lifetime.md). It still delivers what it holds, which mostly settles its debts.
- A listener knows a dialler again though `secret` has been removed.

## Rejected

Going by the boot alone would take every node for another after a loss of power, which is just when it may have lost what it showed.
