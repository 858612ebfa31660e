# Checking the fixes after 0.3.0

Nobody tested code that they had written. All ran on one machine of 32 cores that was mostly overloaded, so times say little.

## Tests of 0.3.0

| Part | Finds | What held |
|---|---|---|
| The core, by a record of clients' requests against the promises | 7, of which two were wrong 404s after damage | 54 records, with about 600,000 OKs, had no wrong denial and no skipped line. The pledge, the sponsor and the clients were not in it |
| Clients and connectors | 14 scripts. A listing had no last line, so a proxy could end one early | 25 runs under faults, with 360,000 payments, lost and doubled none |
| The operator's tools, and the arguments of L10, W265 and W473 | 23 scripts. The core of each argument stands, but each bug had forms with unused evidence | Upgrades from 0.2.1, going back, and imports from all releases |

## Tests of the fixes

| Fixes | Finds | Of those, brought by a fix | Still open |
|---|---|---|---|
| Voids, the sponsor, the API, and the commands | 9 | 5 | None |
| The pledge, and what a departed peer leaves | 7 | 6 | W1474 to W1478, and T1479 |
| The clients | 5 | 3 | T1601 and T1603, which are what is left of two |
| Losses without IDs, time, and orphans | 8 | 5 | W1482, W1483, and T1484 to T1487 |

**Nineteen of those 29 came with a fix.** Most turn a loss into a false dead letter, or a wrong 404 into a refusal, and then lack a way out.
The fixes of these finds have had no tester of their own.

## What was run

- Of the 76 reported scripts, 74 pass. The common start is T960. `names_of_one_range_hide_those_of_another` cannot be set up as reported, since it relied on W1301, and [its copy](changed-tests.md) passes.
- **The 650 cases outside CI have not been run as a whole.** An attempt beside the other checks overloaded the machine and was given up. Each fix ran those near it.
- Under that overload, seven of CI's cases failed or could not be set up, and all passed again beside a lighter load. Two had met `the disk is falling behind`, which may be [T1479](bugs/closed/T1479-peers-syncs-make-a-slow-disk-busy.md).
- `audit/run`, the random worlds and any run on many machines were left out.

## Leads without a case

- A record that is salvaged from quarantine during a run may leave a range of the pledge. A folder that goes back may forget repeats of what was relayed before its snapshot.
- A pool that is imported from outside its node's folder has no pledge, so what has expired undelivered gets only a warning.
- A snapshot of a whole disk from a dead node's last 10 s may still end its gap.
- Beside nodes of 0.3.0, a balancer can still make one node count as two copies, and the Rust client trusts a listing that a proxy has ended early.
- A balancer that repeats a request at a second node can turn "stored" into `not_stored`.
- The first burst of a dialler that has never delivered anything is denied if it dies. The promises may except that, as a stranger's.
- Worlds 620015 and 620079 of the oracle refuse, and 620030 is late.

## Leads in the clients that were followed

W1780 to W1782, H1783 and T1784 came of them. These did not lead to a change, and were judged by reading:

- A package remembers not to ask a short question of a node that was twice silent. A later freeze then costs one batch's timeout. To forget that at the next answer would slow it behind a balancer that takes turns.
- With `copies`, the Rust client may offer one batch to a node that has frozen during a reading of the time. That try marks it, so it happens once.
- `revoke` exits with 3 while a stopped spare's proxy answers 502. That is true: it cannot know that the node is not running.

Payloads as lines, hex and base64, lists of IDs, tokens, secret keys and settings were also tried as people save them, in about 110 variants. None was misread.
