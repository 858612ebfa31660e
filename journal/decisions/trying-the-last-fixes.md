# The fixes of the known losses and wrong answers, tried on real nodes

**Status:** current.

Someone who wrote none of the fixes tried them with scripts of their own, by the contract and the user docs. Nodes were processes on four cores of a machine whose load was 50 to 90, with folders in memory.
The build was the dev profile. A row marked * was run again at `3fcd43e0`, and the others ran at `9cf78edf` or `9884758b`. A row marked † is the author's case, only run again.
Each row is one run unless it says otherwise. A wrong clock is a preloaded library, and a reboot is a new boot ID.

## What was found

| Find | State |
|---|---|
| `tidewire import` read only one of two pools in its path, and exited with 0: 100 payments of 700. A second `cp --archive` to one backup path makes such a path, and so does starting afresh | Fixed, by its finder. It refuses, and names both. The case is `import_overlooks_a_second_pool` |
| An import into a node with a shorter `ttl`, or into a lone node that is three hours ahead, calls living payments expired and exits with 0. The runbook then removes the pool | Fixed in `2dde03e3`, and tried again with folders of all three releases: status 1, and still 0 for a pool that has really expired. A pool of 0.1.0 records no `ttl`, nor does a segment away from its folder. Since `351a74e2` those count as having the default, which only that fix's author has tried |
| With both copies of the bans spoilt, the error said to mend the file, and named one copy | Fixed |
| The runbook said to put a moved folder back under a running node, which now exits | Fixed |
| A segment that the user may not read is reported as damage, with status 3, and without "permission denied" | Left |
| `Imported` counts twice what two files both hold: 24,332 for 20,500 payments, with `.partial` files | Left |
| `submit --whole` gets 932 OKs for a chain of 2,500 in random order, and ends with status 3. `c1710f9c` gets none | Left. It says so, and prints no wrong ID |

## Import

| Trial | Result |
|---|---|
| * 150,000 payments with parents, into the end of a line of three loaded nodes. The command or the node is killed at a random moment until a run exits with 0, and then the node once more. Four runs, with 36 kills in all | All three held all of it, parents first, and every OK of the load. No 404 after exit 0. The source was unchanged |
| * 15 kinds of damage, and none, in folders of this release, `c1710f9c` and `4d7d72a`: bits, pages, cuts, missing files, no manifest | All intact records arrived in all 48. Status 3 for each damage, and 0 without. No source changed |
| * A folder of `c1710f9c` with two `.partial` files and a `.rest` | All 20,500 arrived. Status 3, since one file is not the one in the manifest |
| * Paths: `.`, `..`, `pool/`, a link, a space, a renamed segment, an archive, an empty folder, a running node's folder | Right, or refused with the reason. A glob of segments is refused as a wrong command line |
| * A target that is dead, of `c1710f9c`, three hours behind, never told the time, or wants a token | Status 1, with the reason |
| A target that is full, runs out of disk, is frozen or is stopped | Status 1, after 30 s at most. Once that was mended, a second run completed it |
| Two imports at once; a target with a damaged record; three copies of a running node's pool | Complete. The damaged record, and only that, was sent again |
| Chains that are expiring, five times | Every living payment arrived |
| Syncs that take a second, also for what the target holds but has not synced | Exit 0 came only after 2 s. No power was cut |
| Stamps of 25 s ago, where the allowed error is 2 s | They reached two further hops, and a peer of `c1710f9c`. Of 639 look-ups one was a 404: that peer's first |
| Starting afresh at a lone node that has booted 5 h ahead, or was corrected by 3 h | The payment is served afterwards |
| Five million of about 400 B | 11 s, with equal digests after a kill. A second run, which sends nothing, took 18 s |
| The progress bar, in tmux | It shows bytes, rate and time left, and is cleared at the end. It stands still while the node is frozen |
| † The runbook as written | Passes |

## Folders and upgrades

| Trial | Result | `c1710f9c` |
|---|---|---|
| Folders that both old programs wrote and were killed on, and * one with `.partial` and `.rest` files. Each is opened 12 times, 11 of them after four kills in its first moments | Whole every time, parents first. `verify` calls them sound. The old programs then refuse them, and change nothing | |
| Both old folders on a full disk | They open whole, and accept once there is room | |
| * Segments of another pool and of a backup, a note and a folder, copied into `pool` | Reported, not read, and unchanged after a kill and a start | Its names clash with the other pool's |
| * The data folder, or `pool`, is swapped for a copy | The node exits within 0.1 s, and gives no OK after the swap | It runs on |
| * W51 | Descendants are listed only once the parent is back, also from the cursor | Children first |
| * A peer of 0.1.0, dialling or dialled | No link. The log, `/readyz` and `busy` say that it is too old | Links |
| Three nodes of 0.1.0, by the changelog's steps. One alone holds 2,000 | No 404 while that was down. All then held everything, and a ban stayed | |
| A dialler is upgraded while its seed is down | It still accepts | |
| * Five nodes of `c1710f9c` at about 1,600 payments a second, upgraded one by one: twice by SIGTERM, twice by SIGKILL | See below | |
| * Five nodes of this release under that load, with nine kills, pauses, stops, retirements and fresh starts. Two runs | See below | |

Clients recorded every submission, look-up, digest and line of two followers. In those six runs, each of 736,230 OKs ended at all five nodes, parents first. Followers missed none across restarts, no body was wrong, and no digest of stamps over 8 s old was short.

Some look-ups of an accepted payment got 404. Of the twelve oldest for each release in each run, all came within 0.15 s of the OK, or within 1.9 s of a kill of the node that had accepted. The contract allows both: on its way, or held only by a node that is cut off.
In the upgrades that was 52 of about 28,000 look-ups at this release, mostly between two diallers with no link, and 1,897 of about 30,000 at `c1710f9c`. The record does not show which links were up at each.

After the last change to the import, at `2dde03e3`, the upgrade by SIGTERM, the nine faults, the killed import and the damaged folders were each run once more. All 272,310 OKs of the first two ended at every node, and followers and digests were right.
The oldest 404 of this release came 1.4 s after its OK, while the node that had accepted was dead. That of `c1710f9c` came after 0.7 s, at a dialler, for another dialler's payment, while a listener was stopping.

## Time and bans

| Trial | Result | `c1710f9c` |
|---|---|---|
| * L10: two nodes are three hours behind, accept, and are corrected | 200 for 60 s, across restarts | 404 after 10 s |
| * L10: a node boots with the time at which it went down, before its seed | `busy` | Accepts, and loses it |
| * W181: a lone node boots 5 h ahead | 200. Once it has accepted by that clock and boots right, 503 | 404, and later 200 |
| * W106: the only outbound peer is 15 s behind | 503 after the expiry, also for a partial digest | 200 |
| * W11: after a reboot, a dialler says that it is earlier | 503 | 200 for what has expired |
| A clock 3 h ahead, against two outbound peers | Serves by their time, and is `busy` | The same |
| * H78: the clock is corrected while the node is stopped | The ban stays | Lifted |
| * H36: a digit of `bans.txt` is changed, or it is emptied | The bans stay. With both copies spoilt it does not start | A stranger is banned, or all are lifted |
| * Bans written by hand before the upgrade | Kept | |
| W192: a listener changes its `ttl` 200 s after the others | Linked in 0.2 s | 3.6 s, so this does not show the bug |
| † A disk that cannot overwrite | Passes | Not run |

W128 changed only the contract, and its own order of refusals was not tried.

## Clients and links

| Trial | Result | `c1710f9c` |
|---|---|---|
| N68: 906 hopeless lines among a sound chain of 3,000 | All 3,000, in 31 s. At a node of `c1710f9c`, in 122 s | All 3,000, in 111 s |
| N74: a chain of 5,000 through a balancer over two unlinked nodes | All, in 0.5 s. So were 20,000 with connections cut every 50 ms, in 28 s | 2 OKs in 126 s |
| T101: 2 MB at 256 kbit/s, behind a queue of 64 kB | All, in 68 s | All, in 71 s, so this does not show the bug |
| A node dies amid a chain of 60,000 | The other held all, after 1.6 s | Stopped after 7 minutes |
| A chain of 30 from separate runs of `submit --outbox` or `wallet.py`, and then its node dies | The 31st takes 8 s, and the other node holds all | Not run |
| Four ledgers get twelve serial numbers, eight of them spent twice or more, in four orders | The same books and the same conflicts, which they report | Four different books, in silence |
| Chromium's plain `EventSource` brings a cursor to a node that is not ready | It asks again, and gets the next payment | Closed for good |
| W92: three bridges with clocks 70 s apart, and 50 payments from 50 min late to 10 min early | 50 IDs | 125 IDs |
| N49, N32 | 62,966 B cross, and one more does not. With a limit of 65 parents, or one link only, the bridge ends with status 1 | With one link it runs on |
| 1.08 GB over one link, which is over 16,384 frames | All arrived without a new dial, and also at a peer of `c1710f9c`. † The case that follows the key change passes | |

The hashers' secret seed cannot be seen from outside, and was not tried.

## Delivery

| Trial | Result | `c1710f9c` |
|---|---|---|
| T95: 10,000 repeats with `until=relayed`, at two nodes | All `true`, in 4 s. All `false` with frozen or dead peers | A third `false` |
| W179: payments expire while a capped peer sends them | `overdue` from their expiry on | Never |
| 90 s of expiry under load, with a kill and an empty joiner | No `overdue`, and nothing missed | The same |
| N75: a chain of 20,000 under one stamp, in a line of five with a capped middle | Whole within 20 s | Within 30 s, so this does not show the stall |
| N26: four peers behind a cap, and five behind one line of 150 kB/s | At most 4 s behind, in 200 and 240 s | At most 7 s, so these do not show the bug |
| † N26's case | Passes: the node stops accepting, and a wait of 82 s falls to under 20 | 137 s, and growing |
