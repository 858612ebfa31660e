# Disks that fail

A failed read, a full disk or a damaged small file cost more than the data that it touched.

**How it went.** Ten seconds of failed reads destroyed intact segments ([L1](../bugs/closed/L1-read-outage.md)). A full disk kept a node from starting ([H16](../bugs/closed/H16-full-disk-at-start.md), [H23](../bugs/closed/H23-no-start-where-overwriting-fails.md), [H43](../bugs/closed/H43-full-btrfs.md)). A damaged record was believed ([L35](../bugs/closed/L35-damaged-time-is-believed.md), [H36](../bugs/closed/H36-damaged-ban-is-lifted.md)), or passed for a torn write ([L82](../bugs/closed/L82-damaged-end-passes-for-torn.md)).

**What it taught.** "Cannot read" is not "not held", and a fault may be temporary. Deleting must need no write.

**What ended it.** The store [keeps what it could not read](../decisions/store-failed-reads.md), a manifest shows what has vanished, and small files have [a checksum and a second copy](../decisions/small-files.md). The same lesson ruled out [an OK after one sync](../decisions/one-sync.md).
