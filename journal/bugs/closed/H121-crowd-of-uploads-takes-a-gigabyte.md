# H121: a crowd of lookups took a node to 1.4 GB

- **State:** fixed.
- **Found by:** a check of a node's memory with 17,900 connections, for each of 23 kinds of request, beside a paused peer.
- **How it showed:** The runbook allows 650 MB for so many. Under the 1 GiB of the Kubernetes file, four kinds with a body ended the node, and ten more went beyond the runbook.
- **Cause:** There were three, and the bodies themselves were none of them.
  Hyper doubles a buffer that a read has filled, and keeps it. Each upload also holds some 16 kB for its request, and one that had been refused kept that while the rest of its body was thrown away.
  And huge pages made the untouched halves of all buffers resident: an idle connection took 24 kB with them, and 17 without.
- **Fix:** Once over 2,048 connections are not waiters, a read takes 2 KiB at most, an upload is charged for its request, and one that is refused is answered at once, while a small task reads the rest. Only the first 128 MiB of the heap are in huge pages.
- **Test:** `in_a_crowd_only_so_many_uploads_are_under_way_however_little_each_has_sent`, and the case `all_seats_stay_within_the_memory`.

| Peak, in MB | Before | With all but the charge | Now |
|---|---|---|---|
| Lookups | 1,356 without the limit | 700 | 513 |
| Uploads that stall | 977 | 730 | 565 |
| Sets of 400 keys | Ended | 693 | 505 |
| Pages | 714 | 619 | 614, the most of all |

- **Failed attempt:** At first such a connection was closed after its answer. A client that was still sending 2 s later would have lost that.
- **Wrong guess:** That the handlers' futures were the bulk. They take 2 to 5 kB each.
- **Cost:** In such a crowd a large body takes eight times the system calls, and about 4,000 uploads can be under way at once. A heap of over 128 MiB loses what huge pages gain there. Neither was measured.
