# Checking 0.3.0 against every promise

By someone who wrote none of the product. Part of [what testing has found](testing.md).

**No check found a payment lost, or a wrong answer outside the manual's exceptions.** Not every promise is kept: nodes refuse without need, a thin listener can fall minutes behind, starved nodes once took 31 s, and [one promise about absence is weaker](#what-has-become-weaker) than in 0.2.1.
The final run began on a machine that was far overloaded, and failed in many ways there. Those failures are all given, beside second runs of the same seeds.

## The promises

The list was frozen at 0.2.0, and [the manual's page](../docs/promises.md) of 0.2.1 added to it. [Another page](../audit/coverage.md) names each promise's tests in CI. These are the checks that keep a record of what clients sent and got while real nodes failed under load.

| Promises | Checked by |
|---|---|
| **Keeping.** An OK and its ancestors are synced, and outlast crashes, losses of power and wrong clocks until they expire. Then they are gone. A full node evicts nothing. Damage is reported and fetched again | The record (K1 to K7), the audit, the worlds |
| **Delivering.** Every OK reaches every node, in 10 s at p99, and 30 s after a fault, with no storm. A thin uplink or a short processor gives `busy`. A node that is cut off accepts | The record (D1 to D7), the audit, the worlds |
| **Integrity.** Bytes match their ID, parents come first, and nothing invalid is held | The record (I1 to I3), the audit, the worlds |
| **Absence.** No 404, digest or whole listing leaves out what the node may lack, after any restart, pause or cut. `/readyz` means caught up. Faults cost only time | The record (A1 to A10, R1 to R7), the audit, the worlds |
| **Submitting.** Each request is answered, with the right code, and `busy` only for a cause and within a second. `relayed` means a receipt | The record (S1 to S10), the audit |
| **Reading.** No cursor skips, at its node or another. `wait=` answers on admission | The record (F1 to F4), the audit, the worlds |
| **Operating.** A node does not die, and stops in 5 s. `verify`, `import` and the runbook lose nothing. Old folders open whole, and a network upgrades node by node | The record (O1 to O6), the audit, the cases |
| **Peers, tokens, customers, clients and bridges** | The audit and the cases. Hostile peers and bandwidth are left to CI's scenarios |

**New since 0.2.1:**

| Promise | Checked by | Broken by |
|---|---|---|
| **Gaps.** A death that loses nothing leaves no lasting gap, with some exceptions | The audit's `bereft`, `forsaken` and `tumult`, and the worlds | [T600](bugs/open/T600-gap-though-nothing-is-lost.md), [T648](bugs/open/T648-claimed-range-outlasts-a-restart.md), [T1064](bugs/open/T1064-circuits-gap-outlasts-a-full-disk.md) |
| With `gaps=true`, a digest or listing is whole outside the gaps that it names | Only CI's `clients/tests/gaps.py`. **No record under load** | |
| A ready node names what it may lack | The case `ready_node_does_not_say_what_it_refuses` | |
| **Streams** are judged in the order sent, and each payment gets the answer that it would have got alone | The case `streams_through_faults` | |
| **Grants.** Sponsors come and go. Only the owner or the sponsor voids a grant. A void spreads, lasts, evicts nothing and gets no 404. Equal voids give equal digests | `clients/tests/voids_on_record.py` | [H923](bugs/open/H923-no-room-for-a-void.md), [T706](bugs/open/T706-lost-void-payments-stop-digests.md), [T922](bugs/open/T922-void-delays-payments-on-saturated-cores.md) |
| No pool holds more of a grant than its budget | Only CI's tests | |
| **Dead letters.** Nothing accepted expires unseen | Cases, such as `cut_off_nodes_payment_expires_without_a_word` | |
| A vanished pool is noticed, and a payment whose only copy is lost is not reported absent | Cases, such as `snapshot_of_a_running_pool_goes_unnoticed` | [W473](bugs/open/W473-whole-folder-goes-back.md) |
| **Copies.** With `--copies N`, N of the payer's own nodes have accepted | The case `copies_count_only_the_payers_own_nodes` | |
| Under overload, `busy` goes first to the heaviest customers. The operator's routes always need a token | CI's tests, and `every_route_for_every_caller` | |

### What has become weaker

The manual's page was compared word by word with that of 0.2.1, and so were the sentences that had changed in the pages on the API, operations, the store and the clients.

| Promise | Change | By an amendment? |
|---|---|---|
| What a departed peer has shown stays unproven until the node holds all that the peer did | Its words had gained a condition, and are back. But it has gained a dagger: a differing hash alone leaves nothing. Seven of 2,000 simulated worlds that 0.2.1 got right now deny a lost payment ([W601](bugs/closed/W601-holder-dies-before-it-has-told.md)) | **No** |
| Digests stop waiting for a named ID 30 s after its peer has caught up without it | The words are the same, with no dagger. It fails after a restart, as it did in 0.2.1 ([T1062](bugs/closed/T1062-name-of-a-lost-payment-outlasts-a-restart.md)) | |
| 256 MB, and 22 kB for each waiting client | The words are the same. It is now missed by up to 2% ([T1063](bugs/closed/T1063-waiting-batches-take-more-memory.md)) | **No** |
| A node with a thin uplink keeps delivery within 10 s | The same words and dagger, but T1020 is new | **No** |
| Faults cost only time | The same words and dagger. It is kept more often after a death, but T648 and T1064 are new | **No** |
| Another ID of the same 64 ms as a vanished payment gets 404 | It gets 503. That was a story's demand, and no sentence of the manual | **No** |
| Payments of a void grant; 503 in a dispute about the time; tokens on loopback; links to, and imports into, releases before 0.2.1 | Narrower | Yes |
| Bridges of 0.2.0 are upgraded one at a time | They must all stop first | By that on earlier releases |

## The first pass

On `483dbc6d`, where most of these checks met gaps for the first time. It had eight cores of a machine whose load was 100 to 370, so a missed limit of time says little. **Nothing was lost, and no answer was wrong.**

| Check | Result |
|---|---|
| The record's five trials of thin lines, seed 41 | All kept. The worst p99 was 8.0 s |
| 600 worlds, from 4100000 | 558 passed, 27 starved, 11 had not settled. **Four refused digests to the end:** two by [T1061](bugs/closed/T1061-two-nodes-keep-each-other-unfed.md), and two by T1062. 0.2.1 has both bugs |
| The audit's 49 trials | **14 failed.** `tumult`, `pairs`, `bequest`, `squeezed` and `recopied` did by [T1060](bugs/closed/T1060-stop-with-a-clock-behind-leaves-a-gap.md), which came with gaps and has been fixed. `payees`, `retired`, `exodus`, `twilight` and `backoffice` had refusals like T113's, `followed` had T82 and `disks` T11. `storm`, `nicked` and `payees` ran out of the recorder's time |
| The 577 cases that CI does not run | 537 passed, 28 failed as expected, and three were run later, for want of old releases. **Seven failed, and two could not be set up:** see below |
| The 18 cases that were found in 0.2.1, as first written | All kept |
| The upgrade, and the old folders | All kept |

| Case | Cause |
|---|---|
| `all_wait_for_a_peer_that_dials_elsewhere` | T648, in five runs of five. 0.2.1 passed four of four. Now expected to fail |
| `all_seats_stay_within_the_memory` | T1063. Now expected to fail |
| `uplink_that_stays_thin_delivers_late` | [T1020](bugs/open/T1020-thin-listener-falls-behind.md): 128 s at p99, where 0.2.1 takes 2.4 and `7fa8e656` 2.3. Now expected to fail |
| `limited_chain_rests_long_before_it_tries_the_spare` | As [T322](bugs/closed/T322-chain-stays-at-a-somewhat-slower-node.md) says that it can. Not traced |
| `runbook_as_written`, `import_fails_below_400_kbit`, `adopt_by_a_reckoning_that_is_ahead` | Faults of the cases, [which were changed](changed-tests.md#the-runbook-as-it-is-written). The first had failed unseen since the admin token came |
| `steady_late_stamps_of_a_thin_dialler_stop_404s` | It refused in 16 looks of 120, while 550 payments behind. Three more runs, and three of 0.2.1, refused in none. Not traced |
| `bridges_that_start_together_double_whole_chains` | Its payments had not all crossed in 25 s. They had in twelve more runs. Not traced |

## The second pass

On the last changes of the protocol, before seven lines of them were taken back. Nothing was lost, and no answer was wrong.

| Check | Result |
|---|---|
| The record's 28 trials and the two upgrades, seed 42 | 48 promises kept, and **four broken,** all by refusals. D6 and S7 were [T242](bugs/open/T242-busy-after-links-are-reset.md). S6 was one request at a node that was ending after a failed sync, as in 0.2.1. K7 was `busy` from a node that was stopping, 2 s after its clock had been put right |
| 27 trials of the audit | **Six failed.** `tumult` did by T1064, `crammed` had refusals, and `pairs` 1.3% of `busy`. `storm` ran out of the recorder's time, `squeezed` did not fill its pools, and in `trickle` the recorder asked a node that it had stopped |
| 156 worlds, from 4200000 | 144 passed, five starved, and six had not settled. **4200032 failed:** with a `ttl` of 20 s, a third of the payments to one node took over 10 s, or expired first. It passed two more runs on each of three builds. Not traced |
| Grants, seed 42, with cuts | All 17 checks held, with 16,293 sound payments and 9,456 void ones |

A further 467 worlds, from 4300000, and 13 of the record's trials ran before the last fix, that of W1000. 453 worlds passed, five starved and seven had not settled. **Two refused digests to the end:** 4300215 like T1061, and 4300399 by [T1065](bugs/closed/T1065-capped-dialler-does-not-say-what-it-holds.md). The record had only T242.

## The final code

The product is that of `8b3a63e7`, built with thin LTO. For the first ten minutes all of this shared twelve cores, with a load of up to 440 on the machine. After that it had 32.
The record, the worlds and the 18 cases are scripts outside this repository, as in earlier rounds.

| Check | Command | Result |
|---|---|---|
| The record, all 28 trials | `promise-check/run tidewire --seed 44` | 47 promises kept, A7 and R4 not tested, and **five broken:** see below. None of 1.86 million OKs was lost |
| 600 fresh worlds | `worlds/search.py tidewire --seeds 4400000-4400599` | 580 passed, 19 had not settled, and **one refused digests to the end:** 4400475, which looks like T1062. A first start on the overloaded cores was ended after 23 had passed and 92 starved |
| The audit, all 49 trials | `audit/run tidewire --trial NAME --patience 500` | 33 kept all that they count, and **16 failed:** see below |
| All 844 cases | Each as `audit/cases/run` judges it, 36 at a time | 808 passed, 33 failed as expected, none was skipped, and **three failed:** T1020's, which is now expected to; T321's, as before; and T111's, with 7 refusals in 120 where 6 are allowed. Two more runs of that had 0 and 1 |
| The 18 cases found in 0.2.1 | `cases/run tidewire` | All kept |
| Seven nodes of 0.2.1 are stopped and upgraded in turn, at 1,000 a second | A trial added to a copy of the record, seed 44 | All kept |
| The same by stops, kills and losses of power, with two pauses, two wipes and two cuts among mixed releases, at 700 a second | Another | **Overloaded, it did not finish,** and broke D3, S6, S7 and A8. A second run kept all, as had two on earlier builds |
| Folders of 0.1.0, 0.1.1, 0.2.0 and 0.2.1, stopped or killed under load | The case `folders_of_every_release_open_whole` | All eight opened whole after five killed starts: every OK, parents first, the old cursor, `verify`, and a new peer's digest |
| Grants | `SEED=44 CUTS=1 clients/tests/voids_on_record.py` | All 17 checks held, with 13,502 sound payments and 5,033 void ones |

Seven cases that are expected to fail passed: those of T4, T106, T224, T272, T300, T316 and T322. So did T1063's. The first six had passed in the first pass too, so they may be cured. None was promoted.

### What looked like wrong answers

| Failure | Trace |
|---|---|
| A8, a 404 from a node that says that it is behind: once in `cuts-long`, and twice in the overloaded upgrade | Each payment had been accepted by a node that was cut off from all others, and still was. The statuses around each 404 were 3 to 6 s apart, so the node may have caught up between them. That could not be confirmed. Second runs had none |
| The audit's `upgrade`: two denials, and one `ready`, 45 s after an OK | The starved recorder had let the cut last over 50 s, and the payments were beyond it. The node ran 0.2.1 then. The trial also ran out of time. A second run kept all |
| The audit's `full`: 2 of 45 digests differed from a listing | The trial allows 3 s for expiry between the two, and its listings were 5 to 9 s apart. The digests were not kept, so **that cause is not proven.** A second run kept all |

### The other failures

| Failure | Cause | On the quieter machine |
|---|---|---|
| D6 in `clean-stops` and `cuts-short`, and S7 in `crashes-rolling` and `storm` | T242 | `cuts-long` and `storm` had it |
| S6 in `bad-disks` | Two requests that were refused a connection at once. Earlier rounds had that as a node ended after a failed sync. Not traced | |
| D3 in `partition` (35.9 s) and `cuts-long` (30.9 s); S6 in `cuts-long`; S7 in `partition`, `client-clocks` and `starved` | Overload: [T185](bugs/open/T185-untraced-under-load.md) | All kept. **But `starved` then broke D5,** with 30.9 s at p99 and 92% `busy`: [T4](bugs/open/T4-overload-cycle.md). Its quota is measured in each run, and that one accepted under a third as much as the next four. Two of those took 6.1 and 6.2 s, and two of 0.2.1 took 4.6 and 6.0 |
| `tumult`: up to half of all stamps stayed unproven | T1064, and one gap like T600's | Not run again |
| `bereft`: half of all stamps stayed unproven. The audit does not count that | T600 | Not run again |
| `payees`, `twilight` and `backoffice` refused without a cause | T113 | Not run again |
| `nicked` ran out of time | As before: T113 | Not run again |
| `followed` warned without need | T82 | Not run again |
| `pairs` had 0.13% of `busy` | Likely T242 | **2.1%** |
| `wiped`, `disks` and `expiry` were late or `busy`, and `storm` ran out of time | Overload | All kept |
| `bridged` did not lose its parent; in `scrub` and `trickle` the recorder raced a file's renaming and a stop | The trials' own | `scrub` and `trickle` kept all |

## What was not run

- The record's self-test, and the audit's planted defects. The case of the old folders has not been seen to fail.
- A record under load of `gaps=true`, of `--copies` or of dead letters. They have cases only.
- Anything of over 12 real nodes, and any check on a quiet machine. The three oldest releases were development builds.
- The record's trials of the upgrade are not in this repository. The audit's `upgrade` is.
