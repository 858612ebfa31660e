# Reviewing every change to a test

The changes for gaps and the mark have had [a second reading](changed-tests-gaps.md).

- **The problem.** Whoever must make a failing test pass is tempted to change the test, and seldom notices doing so.
- **The choice.** After each round, someone who wrote none of it reads every change to a test, a scenario or the checker, and asks whether a defect could now pass. Some also break the code on purpose, and try attacks of their own.
- **The number.** One scenario's warm-up had grown from 14 s to 109 as it kept failing, and five more changes in one round let defects through. All six were undone.
- **The lesson.** Reviewers who attacked a change found more than those who read its tests: three rules were withdrawn on their evidence.

Every verdict here is a model's. Changes that only add tests or reword code are left out. The sections before [the second design](#the-second-design) are of the first (`d40050c`), whose code is gone. A *story* is a short test of the protocol in virtual time.

The changes for the replay of a peer's log have [a page of their own](changed-tests-replay.md).

The changes for safe defaults have [another](changed-tests-defaults.md).

All the changes since 0.2.1 have had [a second reading](changed-tests-review.md).

## A scenario that was bent to fit

From `26d6844` to `1d7bf38`. **`sim-discovery.toml`** demands that no link is missing at the end. As that proved slow to come, its warm-up went from 14 s to 29, 69 and 109 s, and its rate from 20 to 2.
At 14 s, [50 of 64,000 links were missing](decisions/referrals.md#the-last-links-are-slow-to-find) among 2,000 nodes. The cause [was then found](decisions/referrals.md#the-address-book-was-stale), and the warm-up and the rate are as they were.

The other changes were sound. The three `fleet-*.toml` drain for 16 s, where it was 12 or 15, which [no failure prompted](decisions/fleet.md#mistakes). **links** is not judged among attackers, whom no earlier scenario had.
The checker's excuses for a stopped origin and for orphans of a wiped node were narrowed, and four changes that undo a part of that each fail one or two of its tests.

## Replacing a check that was wrong

From `1d7bf38` to `9bef0e1`, by reading alone.

| Change | As strict? |
|---|---|
| `5224721`: a story forbids sketch rounds, where it had demanded that nothing count as repaired | Yes, for what it is meant to show. That count also takes in what a second announcer sends. Without those or parents, only an announcement can bring a transaction, and the 600 ms are unchanged |
| `57cb002`: the audit's proxy has a process of its own | Yes. The same links are cut in the same way |
| `57cb002`: no digests are compared on a node that `submit` writes to | **No, it checks less**, though the old check was wrong. Five of the eight restarts in `commands` lose it, and with it the checks of a resumed cursor, a sample and the count. The cursor's could have been kept, by comparing only the start of the list. The other trials lose nothing, and compared digests 387 times in one run |
| `a06a6ef`, `d534483`: restarts in `storm` overlap | Yes: the same faults, checks and limits, with more at once. But it changes the timing of a trial that had run out of time, and the audit's own account had left it out |
| `8d6f4e7`: `--patience` | The default is the old 235 s, and the audit ran with it |
| `6080cdd`: a clock error of 5 s in `short-ttl`, where it was 1 s | The same for the disk, which is what it measures: the lifetime, the load and the last comparison are unchanged. **Looser in one way**: a submission held up for 1 to 5 s used to end the run with `clock`, and no longer does. So it is no evidence against stalls |
| `9bef0e1`: `tenfold-stall.toml` pauses 6 nodes for 5 s, where it was 3 for 3 s, and loses `fresh_p99 = "3s"` | Yes. The fault is harder, and that limit was never applied, since **fresh** judges only partitions. But see below |
| `sim-discovery.toml` warms up for 14 s; `sim-hostile.toml` judges overhead, at five times the rate | Stricter |
| The `eclipse` example's full listeners name others unasked | It follows the protocol |
| `96b17f5`, and the tests of the address book and of a congested uplink | Yes. Every assertion is kept |

`tenfold-stall.toml` says that the flood must come back within the 16 s for which the load goes on, but was held only to the usual 30 s. Simulated with seed 1 it healed in 9.8 s, and an earlier build in 31.2 s. Its limit is now 15 s.
New transactions took 3.65 s at p99 during that heal, and 3.00 s in the scenario's first form, so the 3 s that were dropped are not a figure to rely on.

## Five changes that let defects through

From `36ae465` to `efe1ccf`, by reading alone.

| Change | Could a defect now pass? | What would close that |
|---|---|---|
| `a_node_is_not_ready_before_what_it_just_missed…` moved to `readiness.rs` | **Yes.** The newcomer had 15 s to be ready, and the shared helper gives it 60. No reason is given | The 15 s again |
| With `--gates`, a listener over its cap does not make a run overloaded | **Yes.** The old rule was wrong there, since counters include what is in buffers (101.4%). But now any excess passes, so a gate that leaks would too | A limit of 105% with gates |
| `healed` goes by where each log ended, not by a digest | **Yes**, though it is stricter about misdated transactions. The end is found by a listing that runs until it has caught up, so what a node admits during that counts as in time, however long it takes. The timed sample is not affected | Stop at the first line admitted after the time allowed |
| A listing after a restart is judged by its end | **Yes, on a starved machine.** The old rule was wrong: it demanded what had rightly expired. But a listing may take any time, and in `durability.toml` one of 25 s excuses every OK without a word. Under 2 s, and in the simulator, nothing has changed | No pass if a listing outlasts `ttl` |
| The stories of the slow announcer and of the one good upstream peer (`efe1ccf`), both new | **Yes**, though the old forms passed without their fixes. The first now counts what is requested, and no longer that transactions come in time. The second allows 10 s where it allowed 8 | Keep the old assertion beside the new; 8 s |
| A digest that fits no list is no lie if the node has gained since | Hardly. A digest is no snapshot, so the old rule was wrong. Such a node is judged by its own list, up to the count that it gave, and breaks `complete` if what it gained later was owed | |
| A fleet that lost a machine's counts gives the costs of the rest | No. If costs are limited, it still cannot pass | |
| A fleet's nodes get 12 s to link, not 8, and buffers between machines are 256 kB, not 64 | Both are kinder. No limit is on either, and neither followed a failed verdict. Results from before and after are not quite comparable | |
| `a_batch_that_waits_for_a_parent_counts_against_memory…` | No. It had demanded that other submitters be starved, which was the defect. It still fails if a batch ceases to count among those that wait when its client goes | |
| The search leaves out `ready` | No. The simulator did not judge it at all before | |
| `standing.rs` expects no second loan; `never_announce` sends an empty full-ID announcement; the attackers answer those by bitmap; late answers are tried on four seeds | No. They follow the protocol, or ask for more | |

One new test also lacked its control: the defect of being ready too soon was planted in a scenario that the sound relay was never shown to pass. A third person closed all six:

| Test | Now |
|---|---|
| The newcomer's readiness | Within 15 s again, and the 100 ms between two looks |
| A listener's cap with `--gates` | 105% |
| `healed` in a fleet | The log's end is its last line admitted in the time allowed |
| A listing after a restart | Fails the run if it takes as long as `ttl` |
| The slow announcer | Again, nothing made in a round's first 0.5 s may be missing at 1.2 s. The new assertions stay |
| The one good upstream peer | A bad one is replaced within 8 s |
| Ready too soon | The sound relay passes the same scenario |

The stories and the control passed at the first try. The three rules of the test network got tests of their own only two reviews later (`b9b5f74`).

The same reading led to changes of code, which were reasoned about and not measured:

- The protocol's version was raised, since a request had changed its meaning, and old and new nodes would have accused each other.
- A node that had once had a good upstream peer went on noticing a congested uplink after that link was lost. In return, peers that answered late could make it `busy`. No test showed either side of this.
- A node paused for at most 150 ms between reconciliations, where strangers could make it 0.58 s.
- Each link kept a total of its deferred announcements, since an empty announcement could have had them added up for all links.
- Among peers that did not read their bodies, the lowest in rank was closed first, and none while the node's own uplink was congested.
- The second read of a slice in a sketch round stayed uncharged, since honest heals could not afford it.

## Two rounds with nothing eased

From `607f10f` to `3be815a`, every change was as strict as before, or stricter. From `7b1c108` to `200343f`:

| Change | As strict? |
|---|---|
| The rule about a listing as long as `ttl` moved into the checker | Yes. The bound and the verdict are the same, and the listing is now judged too. The tests that changed with it keep their values |
| `breaks_cap`, `end_at`, the packing of holdings, and three helpers of tests | Yes. They compute what they did. The old cases of a congested uplink run with a round trip of zero, which gives the old grace |
| The wait before reconciling, among a few wrong clocks, is 2.7 s, where it was 2.8 | Yes. It is still an equality, and follows from the new rule |
| `a_node_that_comes_back_is_ready_while_families_are_still_straggling_in`, whose draft failed with 33 s against a limit of 25, now counts from 10 s later | Yes, and the draft was wrong. `resume_slowly` lets nothing new reach the node for those 10 s, even after a restart. I ran the story with a prompt resumption instead, counting from that: 24 s, and 23 with a restart. So the draft's limit holds without the allowance, though narrowly |

The list of promises had lost its admission that runs have broken **ready**, which was put back.

## Attacking the changes

From `d04bba8` to `5b411fa`, no scenario or judge changed, and every old test kept its assertions. But reviewers wrote attacks on each new rule, as stories that were not committed. None lost data or gave a wrong answer.

### Rules for thin uplinks and slow nodes

- **Peers that never answer could keep a node's submissions from its one honest peer.** They made it suspect its own uplink, and it then refused to reconcile with its upstream peers and all but one other.
  With 8 to 32 links and 100 submissions a second, p99 was 57 to 73 s, where `d04bba8` took about 6, and no client got `busy`. It did not happen if the honest peer had been a good upstream peer.
- **One inbound stranger could convince a node that it was overloaded**, with two small transactions. A hostile upstream peer was then never replaced. One that crept up to 4.3 s of delay gave a median age of 4.5 s, against 0.3 s without the stranger.
- **On a congested uplink, a transaction could leave the unbroadcast set without having been sent.** With the repair kept out, 36 of 190 never reached a sound peer.

The new test with slow senders allowed 20 s, and so did not check the promise of 10. These defects were planted at `723a555`:

| Taken out or broken | Caught? |
|---|---|
| Rebroadcasting; heeding a Cancel; heeding a dead link; the 30 s; the answer to a full-ID announcement; the limit of eight; a peer that needs nothing counts as a failure | Yes, each by one or more stories of the unbroadcast set |
| Noticing its own overload; excusing every peer meanwhile | Yes, by the test with starved nodes and the one with slow senders |
| The limit of 32,768; that of 256; letting go for a peer that needs nothing; waiting for the body batch to leave | Not by the stories of the unbroadcast set |
| The choice of `152db60` over judging all by pace; giving up a stale request that another peer offers | Not by those two tests |
| All three changes for thin uplinks at once | By no test of the protocol or the simulator |

The rule for overloaded nodes [was then removed](decisions/slow-nodes.md#why-it-went), and the attacks tried again:

| | `d04bba8` | `9419104` | `2ea222c` |
|---|---|---|---|
| Two upstream peers answer 3 to 3.7 s late and leave bodies out, after a stranger has faked an overload: the worst p99 | 2.5 s | 17.2 s | 2.5 s |
| They answer 0.35 s late, and leave one body in twenty out | 3.1 s | 3.1 s | 3.1 s |
| Runs with a false `busy`, of 210 with one to six peers that never answer and a line that keeps stalling | 48 | | 51 |

So that `busy` was no new weakness, though the list of promises had not admitted it. Two of the 51 had stalls 9 and 13 s apart, and the rest 4 to 7 s.

One test went with the rule. It had allowed starved nodes 1 B of duplicates, and they now took 2.0 B. Its replacement at first looked at no verdict, and one of its four seeds broke **delivery**, with 11.9 s.
It then asked for every verdict but that one. These were planted at `2ea222c`:

| Put back or broken | Caught by |
|---|---|
| No repair; or no node is starved | `…fall_behind_and_lose_nothing`, either way |
| An overloaded node excuses its upstream peers for ever (`082d95d`) | The story of upstream peers that fall behind |
| It excuses everything (`cbc380b`) | The test with slow senders |
| A node that suspects its uplink reconciles with one peer, and leaves rebroadcast bodies out (`152db60`) | Both stories of the one honest peer, and that of rebroadcasts on a congested uplink |
| Not waiting for the body batch to leave; a limit of 32,769 | One story each |
| Any send queue that drains is taken to show that the uplink is not the bottleneck | `a_thin_uplink_is_found_though_its_links_take_turns` |
| An overloaded node excuses each request for 4 s (`9419104`) | **Not by the story of upstream peers that fall behind.** Only the uncommitted one above showed it |

### Longer timeouts while catching up

`5b411fa` waited 1.5 s longer for outbound peers during a catch-up. **Attackers used that to break the 10 s,** because every hostile peer that is asked in turn adds the 1.5 s again.

The sieges are `siege.toml` cut to 8 nodes, half of them listening, at 4,000 tx/s and a pace of 1, for 10 s after 10, with seeds 1 to 30. In the other rows, all of a node's outbound peers but one relay well at 20 tx/s, and then send no more bodies;
p99 is over the 20 s after they turn. One inbound stranger keeps the node catching up, with 100 or 300 old transactions a second.

| Runs over 10 s at p99, and the worst | `2ea222c` | `5b411fa` |
|---|---|---|
| Siege by `withholding` | 1 of 30, 10.7 s | **6 of 30, 21.6 s** |
| Siege by `trickling` | 15 of 30; in two, p99 was never reached | 13 of 30, 22.4 s |
| 7 of 8 peers turn, with the stranger | 0 of 60, 6.1 s | **6 of 60, 19.8 s** |
| 15 of 16, with the stranger | 4 of 60, 16.3 s | **19 of 60, 17.8 s** |
| 31 of 32, with no stranger | 9 of 12; in two, p99 was over 30 s | The same |

With only the later hedging of that commit left, the third and fourth rows are 0 and 5 of 60, and no story noticed if that was taken out. Honest cases cost little: upstream peers that were cut off or paused gave at most 1.4 s on both commits,
and two that talked but sent no bodies gave 3.1 to 4.3 s, from 1.6 to 1.7. The change was taken back. **The first column was a finding too,** since the list of promises admitted only slow senders, and only 13 s. It led to [the second design](decisions/second-design.md).

## The second design

It lists [the stories that ask less of it](decisions/second-design.md#tests-that-ask-less). The audit itself changed too:

| Change to the audit since `b743d6d` | As strict? |
|---|---|
| `db02f98`: `busy` from a stopping node is counted apart | Nearly. Nothing bounded the stop but a wait of 20 s. The stop and the excuse now end after 7 s |
| `d90c543`: `partial=true`, and `not_ready` for the expired | No. Every listing and digest asked for a part, and a node whose readiness nobody polled was excused for ever. Both now end once it has been ready |
| `93cbfa7`: the key is no longer compared | That promise was withdrawn. Its successor, that cloned folders both keep their links, is now checked |

And from `9624f89` to `99054ae`:

| Change | As strict? |
|---|---|
| The audit has no exceptions, and excuses a child in a partial listing if the trial destroyed its parent | Stricter. That check could not fail before |
| The store's `drain` and `faults.rs` wait through a stream that is held up | Yes. They must still reach its end. They no longer notice a hold-up that passes |
| The store's torn end has a real old watermark, where it had an empty one | Yes. An empty one is now damage, and has a test of its own |
| The fleet's five tests pass `--emulate` | Yes. That was the default |
| `arbitrary_messages` | Yes. It sends three more things, and `Backpressure` half as often |
| A push without credit has five transactions, where it had one | **No**, by design: a newcomer has credit for four |
| Three stories turn pushes off: links that die after the requests, no news, and expiry on the way | The same of announcements, but **no longer of the default settings** |
| A submission must be unbroadcast after 40 ms, where it was 100 | Slightly less. The half second stands |
| The rate of admission after an overload was to be 50 to 150% of the old one | **Gone** with that design. The new test bounds its share of the time |
| The tests of [two rules that bought nothing](decisions/ablations.md#gone) | **Gone** with them. `a_backlog_does_not_queue_ahead_of_the_flood` is unchanged |
| A peer cannot write a long line of the log | **Gone**, [on purpose](decisions/log-formats.md) |
| `sim-kestrel.toml` warms up for 6 s at 100 tx/s, and allows 1.5 s, not 4 | A tighter limit on an easier load: a cold start is no longer judged |
| `fleet-partition.toml` and `fleet-peak.toml` have families, and other times | Stricter |
| The checker's sets, and the real times of a cut | Yes. It does not time *distant* nodes, which only the new `sim-uneven.toml` has |

And with [the shorter wait for a recent miss](decisions/siege.md#how-long-a-miss-waits), and [the overdraft for orphans](decisions/orphans.md):

| Change | As strict? |
|---|---|
| Strangers that claim a slice in turn must hold it up for 3 s, where it was 4 | That only shows that the attack bites. The limit of 7.8 s is unchanged |
| The test of who pays at the limit for orphans fills it from three peers with earned shares, where two strangers did | Yes. Strangers can no longer reach that limit, and have a test of their own |

## From `101e044` to `5c06984`

A reviewer who wrote none of it went through every change, the two just above included. No scenario file changed, nor any limit in the checker.

| Change | As strict? |
|---|---|
| Strangers must hold a slice up for 3 s, not 4 | Yes. With no strangers it comes after 2.6 s, so the check can still fail. The 7.8 s would not notice if the shorter wait were lost |
| Who pays at the limit for orphans | Yes. The last to come still keeps all of its own. The limit itself is now 32 MB, from 64 |
| After an endless overload the door must be open in 15 s, not 11 | **No.** The test followed the slower doubling. The 11 s now hold only if clients fall to 4% of their rate |
| It must reopen slowly after 20 s shut, not 10, and be open in 9 s, not 6 | **No,** likewise. The brief case is stricter: 2 s shut, where it was 1 |
| Two tests of insisting on a full upstream peer wait a second first | Yes, of the choice. The second's delay is by design, and one of them checks it |
| The liar and the alarmist no longer report a huge rate of pulls | Yes. The field is gone from the wire, from its examples and from `arbitrary_messages`. Its successor is what a peer delivers, and **no attacker was given that** |
| The digests on both sides of the ordered limit are of 8,192 and 8,193, not 4,096 and 4,097 | Yes, for the new limit. Nothing opens a folder that was written under the old one |
| The tests of readiness, pulls, the outbox and the pace pass new arguments | Yes. The assertions are the same |
| Simulated nodes pay for the keys that they salt | Stricter |
| A sweep tells a broken promise from a missed aim | Yes. A seed still fails on either |
| The interrupt is sent by a system call, not by `kill`; a report that a test reads has moved | Yes |

## From `d90fb10` to `be02ab7`

Again by a reviewer who wrote none of it. Each fix was also taken out of `be02ab7`, part by part.

| Change | As strict? |
|---|---|
| The checker's 30 s for an only copy [leave out the time for which its node was cut off alone](decisions/partitions.md#cut-off-twice-and-then-wiped) | Yes, and the old rule was wrong: it demanded a transaction 24 s after a heal, and after its only copy was destroyed. A node that sits on one for 30 s of being connected still fails, and so does any that some node holds and another lacks |
| In its draft, the same longer time exempted an orphan from being timed | **No.** Nothing there asks whether the wipe took the parent, so a child that came 14 s after a heal with a limit of 10 passed. That excuse keeps its old length, and `a_cut_before_a_wipe_does_not_excuse_a_late_orphan` fails on the draft. It may wrongly blame a node whose orphan did lose its parent so, which has not been seen |
| `990e0fc`: a newcomer among clients with wrong clocks has 37 s to be ready, not 32 | **No.** The test was right, and followed the code: the node now takes 35 s, where it took 30. The list of promises admits that. If only what a pull brings earned the grace, the 32 s would hold, and no story or test of readiness would fail. So nothing tests the half of the rule that costs the 5 s |
| `d90fb10`, `990e0fc`: three more tests of readiness | They only add. The one of what was announced fails if the flood's debts are ignored, and the one of the timeout without either the last look or the grace. The one of what the flood brings fails with all of `d90fb10` out, but **no test of readiness notices if only an old arrival by the flood is ignored** |
| `d38e9e9`: an echo that differs | It only adds, and fails with "it is ready too soon" without its fix. The fix can only delay readiness, and not past the timeout |
| `be02ab7`: strangers that also fill a payment's slice | It only adds, and fails for want of the payment without its fix. The older story keeps its load, times and assertions. **The fix was incomplete**, as told below |

At `d7645f4`, seed 201 breaks **complete** with the old checker, and keeps every promise with the new one. On `be02ab7` it takes another course, and passes with either.

### A turn is one pull, and a sketch can fail

The story of `be02ab7` hides one payment, which the first sketch finds. I changed its slice to 120, of which the dialler holds the first 100, and the listener all but the first few:

| Payments that only the dialler holds | At the listener, on `be02ab7` |
|---|---|
| 1 or 3 | All, within 6 s |
| 4, 5 or 10 | **None after 60 s**, with the strangers still feeding it |
| 10, once the strangers' backlog has run out | All, within 3 s |

From four on, the difference is too large for the first sketch. That pull had used the peer's turn, so the claim was dropped before the filter that should follow.
Since `6b4470a` a peer may finish the slices that its turn began. The story now has these cases, and up to 50 payments among 200, and all come within 10 s.

Finishing a slice also puts off the peer's next turn. I kept adding 10 to 200 transactions a second to that slice at both ends, and timed a payment in another. That story is not committed.
In 8 of 11 settings the fix made no difference. In three, with 800 or 1,000 in the slice, the payment took one turn more: 8.4 s, where it took 5.3. None was held up for longer.
The dialler is an inbound peer, for which [no bound is promised under siege](undefended.md#attacks).

## From `be02ab7` to `6b4470a`

Again by a reviewer who wrote none of it. All 203 stories pass on `6b4470a`. With the three fixes out, these three fail, and no other story of readiness does.

| Change | As strict? |
|---|---|
| `5b39aa9`: the first peer to be linked does not decide while another is being dialled | It only adds, and fails with "it is ready too soon" without its fix. The fix waits until 3 s after the return at most, so a dial that never ends cannot hold a node, and one that takes longer is not waited for |
| `5edda3a`: a newcomer among clients with wrong clocks has 32 s again | Stricter: the old limit is back. A test of the timeout still fails if the grace is taken out altogether. [The 24 harsh runs](decisions/readiness.md#the-flood-brings-old-transactions-too) had the wider grace, and I did not repeat them |
| `6b4470a`: strangers that also fill a payment's slice, in eight cases | Stricter. The old case is the first, with the same 10 s. It fails if a begun claim is forgotten, or must yield, or if only a failed sketch counts as begun. A liar can make its claims count as begun, but the limits on its claims, window, speculation and work still apply |

## From `6b4470a` to `fc9a6f0`

Again by a reviewer who wrote none of it. A node with a thin uplink now refuses probes only if some peer has answered one of its own comparisons within 2 s.
The fix is sound among honest peers. Its story only adds, and without the fix fails for want of the missed transaction. The story forges the peers' refusals, so only one uplink in it is thin.

- **One liar undoes it.** Any answer but Refused counts, from any peer that the node probes. I had one of the story's seven peers answer Same to everything: the node still lacked the transaction after the 20 s of overload,
  and had it within 4 s of their end. It fares the same without the fix. That variant is not committed.
- **By reading, an honest peer can do so too**, if it answers but cannot get the transaction, while the only holder is inbound and so is not among those probed in rotation.
- **Attackers gain little.** Outbound peers that refuse or stall for 2 s make a thin node answer all comers. The limits on work still apply, and a Split was never refused for a thin uplink. I did not measure the bytes.

## Everything since 0.1.0, read again

From `4d7d72a` to `f97a773`, by someone who wrote none of the code or the tests. I read every line that was removed or changed in a test, a harness, the audit, the laboratory or `.ci`,
tests inside source files included. Of tests that are newer than 0.1.0, I read the history of the scenarios and of `hostile_network`, and each commit's changes to an assertion, a constant or a time in `tests` and `audit/cases`.

No scenario of 0.1.0 has changed. Of its 812 named tests, three are gone, and the successor of each is recorded above. These had no entry, or no second reader:

| Change | As strict? |
|---|---|
| `arbitrary_messages` sends and answers the new messages | The 1,500 steps, the 100 cases and the assertions are the same. **The older messages are thinner:** most come a tenth less often, and `Backpressure` half as often. With the peers of 0.1.0 put back, both tests passed on `f97a773`, in one run. [Since made up for](#three-tests-made-as-strict-as-they-were) |
| The liars of `hostile_network` send and answer them too | Yes. No seed, step or assertion has changed, and no kind of message has gone. Each seed draws another run |
| A stop in `hostile_network` ends after 4 s in a restart, where it never ended | Yes. A real stop does. No assertion has changed, and it adds restarts |
| H30 and T34: `Source` has `is_ferried: false` in two unit tests, and the readiness tests' `gain` also calls `pulled` | Yes. The first is what every source was. The second is the half of `delivered` that the fix moved out, with the same arguments |
| The unit tests of the clock, the requests, the pulls and the pace pass other arguments | Yes. Each outbound peer has a vote of its own, the window has its old floor, and every claim counts, as it did there |
| The search allows `busy` if a pool is limited | Yes. Only seeds from 1,000,000 on draw that, and the earlier ones draw what they did |
| The store's `ancestry.rs` has a second search | Yes. The first draws the same steps from the same seeds |
| `f1fa42b`: `a_clock_that_is_behind_does_not_hold_up_a_heal` has 500 payments of 4 kB a second, where it had 3,000 of 400 B, and 18 s, where it had 15 | **No.** It gained a case, and lost the one that first showed [N18](bugs/closed/N18-slow-clock-holds-up-a-heal.md). That is back, unchanged, as `nor_a_heal_of_many_small_payments`, and passed at the first try |
| `aaaa688`: `a_node_whose_clock_is_refuted_does_not_blame_the_stamp_of_a_repeat` has become a test of the node, as the rule moved to the driver | **Narrower:** it tries only a clock that is behind, where the story also tried one that is ahead. One line of the driver serves both. [Since restored](#three-tests-made-as-strict-as-they-were) |
| `96eb5ef`: `nor_if_it_has_been_linked_for_long` has other times and stamps | Yes. It was an expected failure, and expects the same message |
| `a_wiped_node_denies_nothing…` repeats a submission while the answer is "disk is falling behind" | **Still looser than in 0.1.0**, which took the first answer. A sync that is overdue must get that answer at once, so the old form can fail on a slow disk. Any other refusal fails it, unless the node was held up for half a second |

The same reader then read these later changes:

| Change | As strict? |
|---|---|
| [The audit's `disks`, at a heal](#the-audits-disks-at-a-heal) | As its author says: stricter in what it asks meanwhile, and **looser in time**. In 0.1.0 a node that had also been cut off gave a digest in 3 s every time. Now one of three tries must, and the others have 10 s. No promise gives the 3 s |
| `so_it_does_if_the_node_is_often_busy_too` refuses the first two batches of each link, where it refused every other batch | The same backlog, deadline and assertion. It is harder after a start of the bridge, but **no longer tries a `busy` later in a link**. [Since restored](#three-tests-made-as-strict-as-they-were) |
| [The tests that remove `expiry` first](#with-the-fix-of-w44) | Yes. Only that step is new, and it puts the node in the state that they had tested. Two new tests take the case without it |
| `busy_ends_soon_after_every_surge` has gone | Stricter. Its seed must now pass, with the same scenario and sizes |

Another reader, who wrote none of them, read these:

| Change | As strict? |
|---|---|
| The tests that remove `expiry` first | Yes. A file from another boot is ignored just as a missing one is |
| N22's `others_do_not_wait_for_so_many_…` | Stricter. The same store and first assertion, which must now pass |
| N32's two former expected failures | They ask less of the first link, which may still be given up early, and more of the whole: the backlog must cross. They try only `LegacyPool`, as before |
| `the_operators_cap_holds_though_strangers_probe_without_a_pause` is no longer expected to fail | Stricter. Nothing else has changed in it |
Another reader agrees on the last, and finds `strangers_that_are_never_covered_pay_…` as strict: its workload and its old assertion stay, and the new one holds each probe to the whole pool under the same limit.

## Correctness: stopping, clocks and links

By a reviewer who wrote none of it.

| Change | As strict? |
|---|---|
| `20b01d8`: `a_node_dials_itself_only_once` became two tests | The old one required [N8](bugs/closed/N8-seed-that-led-to-itself.md) itself: that a node with no other link never tries its seed again. The same assertion now holds for 1,000 s, not 60, of a node that has all its links. The other test bounds the dials, and adds that none becomes a link. Sound |
| `20b01d8`: `Network::balance` | It only adds |

## Correctness: the API, the client, the bridge, and the cases with real processes

By a reviewer who wrote none of it. The new tests of connections, digests, settings, pipes, followers and the bridge passed 16 to 105 times each, all at once on four cores beside ten busy loops.

| Change | As strict? |
|---|---|
| The limiter's tests moved to a file of their own, and one has `CONNECTIONS_MAX / 8` for `Reading.reservations_max()` | Yes. It is the same 256, and no other line changed |
| `refusals_are_explained…` sends a node's 404, where it sent `{}` | Yes. That `{}` meant "not held" was W18, and a new test demands the opposite |
| The sponsor's tests wrap each draft in a request | Yes. No assertion changed |
| `strangers_oust_each_other…` connects its quiet client first, and `giving_up_does_not_wait…` also reads the message | Stricter. The first passed even if known clients were not spared. These two are the reviewer's own |
| `audit/cases/`: the first reproducers, moved under one harness | Compared line by line. Sizes, counts, rates, sleeps, deadlines and verdicts are the same, but for the next three rows. Options that changed a size are gone, and their defaults stay |
| The harness gave every answer 60 s, where 41 reproducers had 10, 15, 30 or 120 s | It was eased for most of those. Each that asks a node anything has its own limit again |
| `ok_for_dropped_batch_member`, `relayed_true_for_what_no_peer_received` and `thin_uplink_real_tcp` could pass if a batch got no answer | It was eased, and they fail again |
| A node has 30 s to start and a batch 20 s to be accepted, where it was 20 or 30 s for each. `thin_uplink_never_busy` connects anew for each batch. An exception ends in status 2, and not 1 | The first two are set-up, which no verdict rests on, and the connection does not cross the thin line. Status 2 fails a run too |
| `settings_that_a_node_would_refuse_do_not_pass` has more rows | Stricter. A second reader has checked this, and the reviewer's own changes above |
| `old_folder_has_stale_digests`, with a folder of `b743d6d` | It fails on `4d7d72a`, and passes now |

## Correctness: the store

By a reviewer who wrote none of it, but for the last two rows.

| Change | As strict? |
|---|---|
| `seek.rs`: the test of a clock that was set back | Stricter. The same times and steps, but the exact start in place of any that ends rightly, also after a restart and without the saved times |
| `faults.rs`: a second search, with outages | The first draws the same steps from the same seeds. Each new excuse needs a segment that an outage has met, which it never has. A copy that is offered again still starts as unacknowledged there |
| `simulated.rs` | It only adds faults and `link` |
| `faults.rs`: `ask` also demands that what could not be read is in doubt | It only adds, and draws nothing |
| The node's `OldReadsFail` spares `format`, `synced` and `roll` | They are read only at a start, and no earlier test started under it |

## Correctness: parents in the repair, and what links cost

By a reviewer who wrote none of it.

| Change | As strict? |
|---|---|
| The stories' driver serves bodies with `get_for_peer` | Yes. It does what the real driver does, and `holds` still leaves out what has expired |
| `a_peer_is_heard_only_until_its_link_is_closed` moved, has an inbox of 32 in place of 1, and passes over `Receiving` | Yes. A message that was heard after the close would still come before `Closed`, and fail it |
| `light_messages_do_not_each_wait…` has 64 strangers and 1,000 messages, where it had 8 and 300 | Stricter |

## Correctness: judges

By a reviewer who wrote none of the node, and none of the changes in the first table.

| Change | As strict? |
|---|---|
| `d8ec5d4`: the checker let a child precede a parent that had expired by the node's own clock | No, and it is undone. The old rule already went by the fastest steady clock, so that error counted twice. And a clock that had jumped by hours excused every order, which is [W10](bugs/closed/W10-child-before-parent.md). With the old rule, `wallets-wipe.toml` and `clock-jumps.toml` pass on 10 nodes, and so do the search's 52 seeds that the tests run |
| `d8ec5d4`: the checker lets a restarted node fetch again what is alive by its own clock | The old rule was wrong: by the contract a node trusts a clock that nothing refutes, and waits for a parent that has not expired. But the new one excused any error, and now excuses `max-clock-error` at most |
| The simulator's pool hides and expires in two steps | Yes. That is what the store does. The twin test still compares every answer, and the size once both steps are done |
| The test network lists a node that has just been ready with `partial=true` | Yes. What it holds is judged at the same moment. The contract no longer says that a node stays ready |
| The audit takes `not_ready` in place of a 404 at any time | The old rule required [W1](bugs/closed/W1-denials-while-behind.md). But the new one would pass a node that never denies. Now a node must say 404 within 3 s if no fault is within 30 s, and at the end of each trial |
| The audit waits up to 35 s for a whole listing | Not for "a ready node has caught up", which then judged what the node held later. That lists at once again, with `partial=true` |
| `.ci/api/hooks.py` | It only adds extreme values |
| Thirteen new scenarios | None was changed. The eight that are reproducers have the same settings and limits as before |

These are the reviewer's own. Someone else has [checked them](#correctness-the-audits-two-relaxations).

| Change | Why |
|---|---|
| The audit's readers and waiters take `busy` from a node that says that it is stopping, if it got SIGTERM and exits within 3 s | Such a request used to get no answer, which was never judged. [H14](bugs/closed/H14-submissions-unanswered.md) made it an answer |
| `disks` takes `not_ready` as well as `busy` for a digest while reads fail | The contract asks for 503, and a node that takes nothing from its peers is behind. Its 3 s to work again are unchanged: see [T11](bugs/open/T11-slow-after-failed-reads.md) |

## Correctness: sweeps and thin lines

| Change | As strict? |
|---|---|
| The log in `lab/sim/src/network/tests.rs` skips `Input::Receiving` | Yes. That input is new, and no assertion changed |
| The stories' lines and the simulator report `Receiving`, and stories may set a `send_buffer` | Yes. The node's own driver reports it too, and the buffer is 0 unless a story sets it |
| `MemoryPool` caches its counts | Yes. No test changed with it |

## Correctness: the follow-ups in the store and the sweeps

By a reviewer who wrote none of it, but for the last row.

| Change | As strict? |
|---|---|
| `faults.rs`: `ask` also demands that what could not be read is in doubt | Yes. It draws nothing, and real time only ever excuses more. But its `get` may now be the first to meet damage, so a seed can take another course |
| The node's `OldReadsFail` spares `format`, `synced` and `roll` | Yes. A running store never reads those, and the one earlier test sets the fault after the start |
| The siege in `glances.rs` takes the honest peer's lag | The earlier test has none, and the same limit |

## Correctness: admission

By a reviewer who wrote none of it, but for the added test.

| Change | As strict? |
|---|---|
| The throttle's tests moved to `admission/throttle/tests.rs`, and submit through `submitted()` | Yes. The times, loads and assertions are the same |
| `more_clients_get_no_more_in` passes if the share halves in 2.5 or 2.7 s, and not in 2.8 to 3.0 | It is unchanged, and that is rounding: 900 against 700 is three open ticks against seven. The added `nor_do_they_after_alarms_of_other_lengths` sums twenty alarms, and passes at all five |

## Correctness: denials and readiness

By a reviewer who wrote none of it.

| Change | As strict? |
|---|---|
| `node/absence.rs`: a node that has lost its peers answers 503 and `busy`, where it had to answer 404 and `clock` | The old assertion required W1 itself. The 404 and `clock` are still demanded while it has a peer, and serving and accepting while it has none. Sound |
| `stories/repair.rs`: the even split allows duplicates before the heal | It still allows none in the heal, and none at all in a second run without pushes and collisions. With the defaults it is looser before the heal: 100 kB in place of 0 |
| `stories/readiness.rs` | Unchanged |
| `readiness/tests.rs`: ten tests ported | Eight assert the same. A liar's wait is now renewed by any delivery of what is open, as the contract says. "Has heard nobody" is now shown by the lease, since the contract lets `/readyz` time out |
| `lab/cli/tests/testnet.rs`: a jumped clock shows by `busy`, not `clock` | That line only checks that the fault took effect, and `clock` would now be a wrong answer. The promises that it judges are the same |
| `audit/`: `not_ready` passes for a 404 of something expired at any time, and a listing or digest is asked for again for 35 s | Eased: it no longer catches a needless 503 on those reads. The old rule, never after the first `ready`, is against the contract. `healthy_nodes_under_load_do_not_flap` covers that, but not with real processes |
| `lab/testnet`'s last listing is `partial` | It is judged for completeness all the same |

## Correctness: the audit's two relaxations

By a reviewer who wrote neither.

| Change | As strict? |
|---|---|
| Readers and waiters take `busy` from a node that says that it is stopping, got SIGTERM and exits within 3 s | Yes. It denies nothing, and stands for a lost connection, which was excused at any time. A 404, or that answer from a node that lives on, still fails. The 3 s would pass a node that stopped serving up to 2 s sooner than it should |
| `disks` takes `not_ready` as well as `busy` for a digest while reads fail | The old rule was wrong. The contract asks only for 503 from a node that cannot read, and for `not_ready` from one that knows that it is behind. A digest that is given must still be the whole, what is held may not get `not_ready`, and the 3 s stand |

## Correctness: two loosened tests made strict again

These are their author's account. Someone else has [checked them](#correctness-the-stores-model-and-the-tests-made-strict-again).

| Change | Why |
|---|---|
| `stories/repair.rs`: the even split is that of 0.1.0 again | The duplicates were a defect, [T14](bugs/closed/T14-two-copies-to-one-peer.md) |
| `audit/`: every `not_ready` from a node that has been ready since its start is judged, whatever was asked | As in 0.1.0 it fails the trial, unless the contract now demands it: up to 10 s after a fault of that very node, 30 s after a partition, or 3 s after a short stall that the shim has seen. A restart, or another node's fault, excuses nothing. It began with 10 s for partitions too, which `netgroups` exceeded within its heal. `--plant needless-doubt` fails it |
| `strangers_and_clocks.rs`: the helper of T13's stories takes the error | Both earlier stories have the same inputs and assertions |
| `what_a_peer_had_shown_in_an_earlier_run_is_still_owed` waits 2 s | Stricter: it passed with the saved debts ignored |

## Correctness: undoing fixes to see their tests fail

Each row was undone by itself.

| Undone | What failed |
|---|---|
| W2: the short pause; the wall clock's gap; the API's distrust of an old word | Each its test in the bug's file |
| W3: the lease. W5: heeding Doubt. W8: `has-had-peers` | The same |
| W4: debts; their recall | Seven stories; one |
| W6: renewal by a delivery; what is overdue | One story and a unit test; three stories |
| W7: stamps ahead; hashes beside counts; orphans covering nothing | Its story; one in `hearsay.rs`, and a new one; **nothing that was run**, and now a new story |
| H5: only what is admitted bears a claim out; strangers do not end readiness | One story; two |
| H15: peers that left stay sync peers | Its story no longer ends |
| H19: each of the three checks of a request | Its unit test |
| T11: no last look; the time to spread runs from the return | A story and a unit test; a unit test |
| The limiter: files left over; known clients spared; the furthest upload gives way; a trickle uses up its grace | Each its unit test |

## Correctness: the audit's count of `busy`

Someone else has checked this, by reading, and found it as strict in all that the contract allows. Only one line of the node says "a repeat", and only in place of `clock`, which was never counted.
The audit judges the stamp's age by its own clock, the fault must be that very node's, and what is excused leaves the total too, so it makes no room for another `busy`.
One thing could slip through: that answer to a repeat which the node does hold. But a wallet repeats only what got no answer, so the count could not tell that before either. The trials that repeat what was accepted do.

| Change | Why |
|---|---|
| `busy` is not counted if it says that it may be a repeat, the stamp was too old when sent or when the node woke, and a fault had struck that node within 10 s | The contract demands that answer. `expiry` got it 36 times in 34,204, for what its wallets had sent to a paused or dead node, and one in 1,000 is allowed. A stamp that grows old inside the node, as in [T18](bugs/closed/T18-child-grows-old-while-it-waits.md), still counts |

## Correctness: the store's model, and the tests made strict again

| Change | As strict? |
|---|---|
| `faults.rs` follows a transaction to an earlier file that holds its bytes | **It was not.** That also excused a later copy that was dropped after the injury, which is [L13](bugs/closed/L13-dropped-for-a-removed-copy.md) itself. It now excuses only one that had gone by then, or that a rewrite under way may have left out. An outage of the earlier file counts likewise, or it could fail the test by chance |
| `stories/repair.rs`: the even split | Yes. It is that of 0.1.0, byte for byte |
| `audit/`: each `not_ready` needs a cause | Yes, by reading. 0.1.0 allowed none after the first ready, and the contract now demands one after a pause or a silence. It judges more requests than 0.1.0 did. The 30 s after a partition, at every node, are the promised time for a heal |
| `strangers_and_clocks.rs`: the helper takes the error | Yes. Same inputs and assertions, and one more case |
| `what_a_peer_had_shown_in_an_earlier_run_is_still_owed` waits 2 s | Yes, stricter. The wait cannot fail a node that is right |
| `the_time_is_saved_even_if_no_file_can_be_made` looks at the saved time, and not at that plus the downtime | Yes, [by a second reader too](#correctness-the-stores-tightened-model): the same number is demanded of the same file. It had loaded with a clock at 1970, which now counts as set back |

## Correctness: tests that were changed because they failed by chance

| Change | As strict? |
|---|---|
| `a_wiped_node_denies_nothing…` and `a_disk_in_trouble…` took the first answer to a repeat that was not `busy` | **No, and restored.** A needless `busy` is what they are there to show. Now it passes only if it took half a second and names one of the node's own time limits, or in the first test a sync that is behind |
| `children_that_wait…` counts a child whose sync is overdue | Yes. Only a child that was admitted gets those words, and the pool's count is checked too |
| `a_waiter_is_answered…` and `what_is_lost_to_damage…` outlast a 503 | Yes. A node with a peer must say it after a stall. The 404 must still come, after the whole wait, and the first denial must still find the lost payment back. Two digests that were both 503 no longer count as equal |
| `no_second_envelope…` tries again if the second node says `busy` | Yes. Every try must make one envelope only, and the last must meet the old assertion |
| `what_no_peer_has_confirmed…` sends the same bytes until they are accepted | Yes. The counts are exact as before |
| `fill` asks the status whether the pool is full | Stricter: a slow disk passed for a full pool |
| `kill` waits for the ports, the fleet's `crash` for the locks, and `room_for_a_crowd` for its turn; reads outlast EINTR; three cases wait for their setup | Yes. No workload or assertion has changed, and an end of file still fails a read |

## Correctness: thin uplinks

| Change | Verdict |
|---|---|
| T1's and T3's two stories and two scenarios are no longer expected to fail | As strict: the same inputs, seeds and limits |
| `a_small_network_is_not_busy_without_cause` has moved to `busy.rs` | Stricter: the same four seeds, and every promise |
| `a_listener_whose_line_turns_thin_says_busy_in_time` is now `so_does_a_listener_that_is_linked_both_ways` | The same inputs and limits, and still expected to fail |
| The stories of slow peers in `thin_uplinks.rs` count only `busy` for the uplink | They are new, and are named for that |
| The body of `and_it_keeps_up_with_the_traffic_of_others_meanwhile` has moved into a function | Unchanged, and run with 15 more timings |

## Correctness: what a node owes, and its strays

| Change | As strict? |
|---|---|
| `after_a_restart_those_that_have_their_slices_to_themselves_are_skimmed` empties the list of strays, and restarts once more | Yes. The payments and the 30 s are the same, and the list would have passed it without a skim. It fails with skims switched off |
| The expected failures of W1, N5 and H22 are plain tests | Yes, but W1 was not wholly fixed, and has an expected failure again |

## Correctness: heals and the simulator's judge

| Change | Verdict |
|---|---|
| `growth.rs` shares a helper between two scenarios | As strict: the same scenario, sizes, seed, limit and expected message |
| `a_strain_that_never_ends_is_yielded_to_…` demands 20 s in place of 60 | Stricter. [Checked again below](#correctness-full-peers-strain-and-the-judges-clocks) |
| The judge is told of the errors that `--node-clock-error` gives | It excuses only the node whose clock it is, and only what exceeds 1.5 s, so the search's runs that outlast a `ttl` are judged as before |

## Correctness: overload

| Test | Change | Verdict |
|---|---|---|
| `clients_that_keep_trying_do_not_make_an_overload_late` | Became a plain test, and went from seeds 1 to 12 to the first two | **Eased:** 6 and 9 failed. The node is mended, and the twelve are back with `ALL_SEEDS`. CI runs those two |
| `a_surge_beyond_the_processors_keeps_its_limits` | Became a plain test | The same limits and seeds with `ALL_SEEDS`, but 15 is an expected failure of its own. CI runs that, and 1 and 2, which had failed |
| `distant_peers_do_not_make_a_small_network_busy` | Became a plain test | As strict |
| The helpers of admission's tests | Say whether a submission is let in, and take a load | As strict |
| `a_full_uplink_is_a_vote_...` | Demands that votes alone do not shut the node, and that one peer that is behind does | The old demand broke [H4](bugs/closed/H4-false-alarm.md)'s rule |

## Correctness: the store's tightened model

| Change | Verdict |
|---|---|
| `faults.rs` excuses a lost later copy only if that had gone, or a rewrite was under way | Stricter, and no race was found. A copy is judged while the draft exists, and the model looks after the fault, so it sees the draft or its result. A judgement after the fault reads the faulty file. A slow test thread can only excuse more. 100 runs of CI's seeds on a slowed disk passed |
| It excuses the same after an outage of the earlier file | As strict as is right: that was the only copy, and it must still be there once the outage is over |
| `the_time_is_saved_even_if_no_file_can_be_made` | As strict: `saved_ms` is what the file holds, and the same number is demanded. No clock has a part in it. That it becomes `time_ms` is shown by `the_downtime_is_added_as_far_as_the_wall_clock_bears_it_out` |

## Correctness: a second reading

The overload's tests above, and the two that were restored in `7eaa693`, against `a4ae6b4`. By reading alone, by someone who wrote none of them.

| Test | Could a defect now pass? |
|---|---|
| `clients_that_keep_trying_do_not_make_an_overload_late` | Not with `ALL_SEEDS`: the scenario, the limit and the twelve seeds are the same. **CI tries only two**, and nothing runs the other ten unless asked |
| `a_surge_beyond_the_processors_keeps_its_limits` | Likewise, with two of fifteen. As an expected failure it had demanded nothing of any seed |
| `busy_ends_soon_after_every_surge` | **Yes, on its one seed.** It expects any `BROKEN`, as the test that it came from did, so a late or lost transaction would pass for the late end of `busy`. It should name the limit |
| `distant_peers_do_not_make_a_small_network_busy` | No. Only its mark as an expected failure has gone |
| The helpers of admission's tests | No. The load is the default unless a test sets it, and the older tests keep their assertions |
| `a_full_uplink_is_a_vote_…` | No. Its last assertion has gained a condition, but the case that it gave up is now held to the opposite, which is H4's rule |
| `a_disk_in_trouble_means_busy_until_it_recovers` | Hardly. A repeat that is refused at once, or waits for the hung sync, fails it, and the trouble is shown to have lasted. Only a stall of half a second that ends by itself passes |
| `a_wiped_node_denies_nothing_until_it_has_caught_up` | Not the one that it is there for: `clock`, or a `busy` for not having caught up, fails it at once. **It is looser in one way:** "disk is falling behind" is excused however soon it comes, for up to 60 s, and those words are also in the refusal of a full pool. The test above excuses neither |

## Correctness: full peers, strain and the judge's clocks

All by reading.

| Change | Verdict |
|---|---|
| `a_strain_that_never_ends_is_yielded_to_…` demands 20 s in place of 60 | As strict. It is still an equality over the same five minutes, so it fails if the wait is longer, shorter or begins again. The limit that it pins is tighter |
| `checker/clocks.rs` | As strict while no clock is set over 1.5 s wrong: the three rules are then the old expressions. Beyond that it is looser, as it must be, and only for that node. With jumping clocks it is looser than it need be: a node's worst error so far excuses it for the rest of the run, also for `clock` answers and after a restart |
| H26's fix adds two wire vectors, and a field to a unit test's `Signs` | As strict |
| The liars of `hostile_network` also send `Sources`, and the peers of `arbitrary_messages` that, `Unfed` and `Pseudonym` | The same seeds, steps and assertions, but the seeds now draw other runs. [Checked by somebody else](#everything-since-010-read-again) |

## With the fixes for the rest of N16 and N17

Checked by a second reader, against the diff: all three are as strict. The first is right to take feature 4 from its peer, since 0.1.0 lacks it, and a peer that has it does keep what has expired.
That reader then gave the first a body that it shares with two new tests, with the same load, clock and limit.
A third person has checked that against the diff, and it is as strict: 45 s of load, a clock 9.9 s behind, one newcomer that does not listen, and twelve looks 5 s apart at the same condition.

| Change | Why it is as strict |
|---|---|
| `chains::or_from_one_that_keeps_nothing_that_has_expired` is no longer expected to fail, and its peer lacks feature 4 | It stands for a peer of 0.1.0, which lacks that. The load, the clock and the limit are the same |
| `links::also_if_that_is_all_the_links_that_they_may_have` is no longer expected to fail | Nothing else has changed |
| `chains::a_clock_that_is_behind_does_not_hold_up_a_heal` shares its body with a new test | The same load, errors and limit |

## Correctness: the ferry

Checked by somebody else: with feature 32 switched back on, all of these stories pass but `one_of_several_peers_that_stays_and_delivers_nothing_is_waited_for_only_for_a_while`.
There the ferry gives all peers the backlog, so the node has been absent, and the outbound peer that withholds keeps a range open. The node is ready after 32 s and denies nothing, just as it does without ferries
if those peers are linked. The case's first layout, with both peers there from the start, is in `full_disks_share_a_slice`.

A full node now carries payments between its peers, so a story in which one lies beyond a full node would pass merely because it arrives.

| Change | Why it is as strict |
|---|---|
| `turned_away.rs`, most of `bypass.rs`, `nor_does_it_end_what_is_owed`, `nor_is_it_denied_by_a_node_that_was_shown_it_while_full`, and the two stories of a full source in `hearsay.rs` run without feature 32 | They run just as they did. They were found by making every Ferried message fail its story. The random stops of `rolling_stops.rs` met one too, and keep the ferry |
| In the case `full_disk_forgets_at_a_restart`, the other peer starts only once the holder has died | It needs a whole peer that lacks the payment, and still checks that it has one. It still fails if `debts.txt` is removed before the restart |
| Both fuzzers send and answer the ferry's messages | The same steps and assertions, but the seeds now draw other runs |

## Correctness: a parent that comes too late

| Change | Why, and whether it is as strict |
|---|---|
| `a_child_whose_stamp_grows_too_old_while_it_waits_is_not_promised_less_than_a_ttl` demands `missing_parents` in place of `clock` | It pinned [T18](bugs/closed/T18-child-grows-old-while-it-waits.md): its node is catching up when the parent comes, so a client would have heard `busy`. An early child is promised `accepted` or `missing_parents`. The story is the same, it now names the parent, and it also demands that the child is not held. Checked by a second reader, and as strict: it still allows one answer only, and no OK. The contract lets a child whose parent did not come while it could be accepted be sent again, and that repeat gets `clock` |

## With the fixes for N28, N29, L27 and H29

Checked by somebody who did not write them. The two changes to harnesses are as strict. **The first row was looser:** the old test also showed that a slow answer
hides no restart within 5 s, and no new one did. That was [L31](bugs/closed/L31-slow-answer-hides-a-restart.md), and `nor_does_it_hide_a_restart` now demands it.
Since then the proxy can edit a status, and the clients' `Node` can log to a pipe. No test's assertions or limits have changed with that.
A third person has checked both against the diff, and they are as strict. The proxy passes a status on unchanged unless a test says otherwise, a backlog is still paid before the bridge starts,
and `restart` has the same arguments and log. One weakness of the two new tests that edit a status: they replace text, and would pass without showing anything if the JSON were spelt otherwise.

| Change | Why it is as strict |
|---|---|
| `epoch::a_slow_answer_is_no_change_and_hides_none_from_the_next` sets the clock back by 65 s, and not by 5 | That 5 s counted was N28. A slow answer must still neither count nor hide a step. New tests hold restarts to the old limit |
| The proxy of the bridge's `troubles` takes a closure | No test's refusals have changed |
| `Node::stop` of the clients' tests gives up after a minute | Stricter: it waited for ever |

## Correctness: unproven stamps

Checked by somebody who did not write W33's fix. A third person has checked the replacements in the last column.
`denies_any` has the same body as at `0420ad8`. `run_without_404` leaves out just the stamps for which the node's `holds_at` refuses a 404, so it is as strict for 404s, and does not guard digests.
The only older test that uses it was expected to fail.

| Change | Verdict |
|---|---|
| The stories' `denies_any` overlooked unproven stamps | **Looser.** That is right for a 404, but a digest denies too, so every story that used it had stopped guarding those. It is as it was before. Only `unproven.rs` and the test below go by 404s alone, with `run_without_404` |
| `nor_is_a_range_met_by_others_because_the_peer_shared_a_later_payment` is no longer expected to fail | The same story, but it passes only for 404s, and now says so. The digest is still wrong there, which `nor_is_a_pool_without_it_passed_off_as_whole` shows for a like case |

## With the fixes for T21 and N30

| Change | Why it is as strict |
|---|---|
| `the_operators_cap_holds_however_many_peers_catch_up` is no longer expected to fail | Checked by somebody else. Its first size has the same 96 peers, load, 8 s and 20 s, and limit of 105%. It adds a size, and demands that transactions arrive and no link closes |
| `the_operators_cap_holds_though_strangers_probe_without_a_pause` shares its probes with a new test | The same peers, probes, time and limit, and the same 366 kB/s. Checked by a second reader against the diff, and as strict: the same probe from 8 peers, 1,000 times at 10 ms, and the same assertion |

## With the fixes for what was left of N22 and N32

| Change | Why it is as strict |
|---|---|
| `nor_should_others_wait_for_so_many` is now `others_do_not_wait_for_so_many_…`, and no longer expected to fail | The same store and assertion, and then more |
| `a_stall_does_not_pass_for_the_end_of_the_legacy_pool` and `nor_does_a_payment_that_was_dated_ahead_…` are no longer expected to fail | They looked at a flag that is gone, and that no rule could get right on a first link. Now they demand that a link outlasts a backlog of ten minutes, with stalls of 49 s or many such payments |
| Two of the bridge's tests that edit a status also demand that an edit took effect | Nothing else has changed in them |

A second reader finds the first and the last as strict. The second is **narrower**: it asks that some link of the first ten outlasts the backlog, where it asked that of the first. Both old forms had only ever failed.

## The audit's `disks`, at a heal

The trial asked for a digest 3 s after reads had recovered, and died of a `KeyError` if it was refused. That happened now and then, always at the node that had also just been cut off.
No promise was broken. The contract makes that node catch up, demands `not_ready` until it has, and sets no time. It takes 1.9 to 3.7 s, where failing reads alone take 0.7 to 1.9 s.

| Change | How strict it is |
|---|---|
| After failing reads alone, the digest must come in 3 s. After either outage, the node must accept, and list what it held, at 3 s | As before |
| The digest is asked for every 20 ms from the recovery on. It must be whole or refused, and `busy` only in the first 3 s | Stricter: nothing was asked during those 3 s |
| The outage at a heal comes three times. Each digest must come in 10 s, and one of them in 3 s | **Looser for a single slow return.** A cause that slows every return, as [T11](bugs/open/T11-slow-after-failed-reads.md) did to 3.7 s, still fails it. T11's stories keep their limits |

A third reader found the old limit not wrong: it is the one that showed T11, and a node meets it in most runs. So **each of the three returns must again give a digest in 3 s**.
A miss is a known issue, T11, and is printed as `open`. The two looser limits still count, so that the issue cannot grow unseen.

A fourth reader finds that honest, as an expected failure: the check is as in 0.1.0, is made three times, prints each miss, and has its row among the known issues. Only that one check is excused.
But **the trial now passes where that of 0.1.0 failed**, so its passing does not show that T11 is fixed.

## With the fix of W44

| Change | Why it is as strict |
|---|---|
| Four tests in `tidewire: clocks.rs`, and those in `node: waiting.rs` that restart a day ahead, first remove the file `expiry`, as if the machine had been rebooted ([W44](bugs/closed/W44-clock-set-ahead-during-a-downtime.md)) | They are about a node that hides by a clock that is ahead, which it now does only then. Their assertions are unchanged. Without a reboot, `what_a_correction_expires_is_counted` had the same inputs as W44, and demanded its wrong answer |

## With the fixes for what was left of L15 and L22

| Change | Why it is as strict |
|---|---|
| `a_file_that_stays_partial_…_and_goes_when_its_room_is_needed` is now `…_and_gives_up_its_room_when_that_is_needed` | It demanded the very removal that was the bug. It now demands that less than a block is left, and that the pool counts it. `it_goes_then_if_the_file_system_has_no_holes` keeps the old assertion |
| `nor_should_a_copy_be_lost_for_want_of_room` is no longer expected to fail | The same story, and it now asks for all 100 |
| `a_single_record_of_another_pool_is_kept_in_place_of_an_empty_segment` is now `…_of_any_segment`, and no longer expected to fail | Its case is one of six, and the all-clear must be withheld too |
| The simulated disk has holes | Only what the store has punched takes no room |

A second reader finds each as strict. But the simulated disk's size now counts what is allocated, so no test of the store bounds the lengths of a pool's files.

## With the fixes for T12 and T36

| Change | Why it is as strict |
|---|---|
| `busy_ends_soon_after_every_surge` has gone | It was expected to fail. Its seed is now among those that `a_surge_beyond_the_processors_keeps_its_limits` always runs, and must pass |
| `strangers_that_are_never_covered_pay_for_the_probes_that_they_cause` also counts the probes | Sums are now kept, so its count of salted IDs would pass without its fix. The limit is the same for the whole pool in each probe: 1,034 probes pass, and the 3,000 without that fix do not |

## With the fixes for the last cases of W1

| Change | Why it is as strict |
|---|---|
| `a_node_whose_debts_are_damaged_…` demands 503 for a whole digest, where it demanded 200 | That 200 was the bug. It demands 200 for a partial digest and for one of later stamps, 503 for a listing, and all the same of a peer |
| The expected failure `nor_is_a_pool_without_it_passed_off_as_whole` is gone | It took any whole node for one that gives digests, which the API no longer does over unproven stamps. The story still runs for those stamps in `a_payment_is_not_denied_because_…`, and the digest is asked of real nodes by the test above and by `full_disks_share_a_slice` |
| `nor_is_it_denied_by_a_node_for_which_that_one_vouches` is now `what_is_unproven_is_not_denied_by_the_nodes_…`, and no longer expected to fail | The same story for as long, with a further node, restarts and the holder's return |
| `nor_if_it_has_been_linked_for_long` is no longer expected to fail | The same story. It runs for longer, and demands that all arrives and is proven |
| `full_disks_share_a_slice` asks more | The node's peer too, and digests of both |

Read a second time: each is as strict. The node's test and the two stories were seen to fail without their fixes. The story that had gone is back as a plain test,
`a_pool_that_lacks_what_a_peer_has_described_is_not_passed_off_as_whole`, which asks for what the API now needs to give a whole digest.

## Three tests made as strict as they were

| Change | Why it is as strict |
|---|---|
| `so_it_does_if_the_node_is_often_busy_too` refuses every other batch again | It is as before `d3abebc`. That commit's case stays, as `or_is_busy_after_each_start_of_the_bridge` |
| `nor_does_one_whose_clock_is_ahead` is the half that `aaaa688` dropped | A real node, three hours ahead from its first start, must say `busy` and blame its clock. The payment is given to no peer, since a repeat that had reached the node would rightly be accepted |
| `arbitrary_messages` takes 1,800 steps, and not 1,500 | A remark is drawn from up to 117 where it was 100, so each older kind of message comes at least as often as in 0.1.0. `Backpressure`, which gave up half of its share, does not |
| `a_node_whose_disk_hangs_stops_all_the_same` and `nor_is_a_copy_taken_for_damage_because_it_has_paused_often` each share their start with a new test | The same steps and assertions |

Read a second time: the bridge's case, and the two that share their start, are as strict. `nor_does_one_whose_clock_is_ahead` asks for `busy` and its reason, but of a new payment and not of a repeat, as is said above.

## The fuzzers' newest messages

| Change | As strict? By a reader who did not write it |
|---|---|
| `arbitrary_messages` sends Uptime, Caveat and Extend, and takes 1,950 steps | Yes. No kind of message or assertion has gone, and the steps have grown by more than the range of the draw |
| The liars of `hostile_network` send those, and Retracted | Nearly. The seeds, steps and assertions are the same, so the older remarks come about 6% less often, and each seed draws another run |
Read a second time: each is as strict. The node's test and the two stories were seen to fail without their fixes. The story that had gone is back as a plain test,
`a_pool_that_lacks_what_a_peer_has_described_is_not_passed_off_as_whole`, which asks for what the API now needs to give a whole digest.

## With the fixes for L33, N34, T37 and T42

| Change | Why it is as strict |
|---|---|
| `arbitrary_messages` also sends Caveat, Extend and Uptime, and takes 1,950 steps | Each older remark has as many of 117 draws as it had of 110, and 1,950/117 is more than 1,800/110. It sends no step of a handover, and never did |
| The liars of `hostile_network` also send those, and Retracted | At first these took 6% of the older remarks' place, and a quarter of the older steps', which was less strict. They now come on top. The four seeds and all checks are the same, though the trials that those seeds draw are not |
| The story's helper `heal_seconds` takes the rate of old stamps, and which listeners are jittery | `old_stamps_and_two_jittery_peers_do_not_make_a_heal_late` gives it the 150 a second and the two listeners that were fixed in it. Its seed and limit are the same |
| The unit tests of the strain say whether the node is short of processor time | The older cases say that it is, which can only lengthen a wait, and still demand 0 and 20 s. The case of 90 s came with T37, and now needs that. Without it, a new case demands 20 s though all answers queue |
| `heal_with_a_share_of_a_core` is the start of `nodes_with_under_a_fifth_of_a_core_…` | The same scenario, share, seed and assertion. The new test that shares it excuses a late heal, which is T7, and nothing more than the older one does besides |

All were read by somebody who had changed none of them, and who then restored the liars' older draws.

## With the leases for L15 and N33

The simulated disk now counts who has a file open, and the store leaves such a file alone. These tests kept their file open, as a copy does.

| Change | Why it is as strict |
|---|---|
| `it_goes_then_if_the_file_system_has_no_holes` and `a_flipped_bit_costs_no_room` close the file first | The same assertion. With the file open, the first demanded the very loss that is L15. The second also checks that the repair took place |
| `Copying::begin`, `a_file_that_stays_partial_counts_…`, `nor_is_a_copy_taken_for_damage_…` and `a_small_hole_does_not_pass_for_rot` use a disk that hides writers | The store then judges a file by its bytes, just as it did. Otherwise two tests would fail, and others would pass without reaching what they test |
| `nor_should_a_copy_be_lost_for_want_of_room` runs both ways, and shares its steps with `nor_if_the_file_system_has_no_holes` | It still demands all 100 |

Read a second time, with the next one: each is as strict.

## With the fix for H33

| Change | Why it is as strict |
|---|---|
| `assert_starts_with_a_flipped_bit` bans through the API, and restarts the node in place of running it for 20 s | It flips the same two bits, one of which now lies behind the checksum. It demanded only that the status was not 1, and now also the payment and the ban |

## With the fix for W47's restarts

| Change | Why |
|---|---|
| `a_debtor_that_is_back_with_an_empty_folder_and_a_new_key_still_settles_it` is now expected to fail | Its body is the same, and it is **weaker**: that is the fix's cost. Behind an address that has led to several, to settle so is to deny in `nor_one_with_a_new_folder_once_the_address_has_led_to_several`. Two new stories demand that a wipe settles with a lasting key, and at an address of its own |
| The set-up and the end of the stories in `balanced_debts.rs` are now helpers | The steps and assertions are the same |
| Both fuzzers also send Folder | In `hostile_network` it comes on top. In `arbitrary_messages` it is one more of 118 draws, and 1,950/118 is still more than 1,800/110 |

## N32's models and the wiped node's repeat, made stricter

| Change | How strict it is |
|---|---|
| `a_stall_does_not_pass_for_the_end_of_the_legacy_pool` and `nor_does_a_payment_that_was_dated_ahead_…` begin with the steps of the expected failures that they replaced | As strict as those: after the same stall of 6 s or the same stamp, and then an old payment, the *first* link is kept. Both fail there under the first fix's rule. To keep a first link *during* such a stall cannot be asked: it looks just like the end of the pool, after which `once_the_pool_has_been_read_…` demands a new link within 10 s |
| `a_wiped_node_denies_nothing…` excuses "the disk is falling behind" once, and only if the answer took the 800 ms for which a node waits for a sync | Stricter. The same words at once, a second time, or in a full pool's refusal now fail it. 0.1.0 took the first answer, but no node may say `accepted` while the sync hangs, so that one excuse must stay |

## With the audit's `balanced` to `convoy`

| Change | How strict it is |
|---|---|
| `wiped` prints a failure of "a node that has caught up says what is absent" as [T44](bugs/closed/T44-ready-a-moment-before-it-denies.md), and does not count it | The question and its moment are the same, and it is now an expected failure. A new check, which counts, allows 3 s |
| `take_away` gives the file's name, and `put_back` is a function | The steps are the same |

Somebody who had written none of these then read them, and three more that had not been listed:

| Change | Verdict | Now |
|---|---|---|
| `wiped` expected T44 | Eased. The trial was right, and the node was wrong | T44 is fixed, and the trial is what it was before |
| `put_back` | As strict: the same rename at the same moments | Kept |
| At the end of a round, `balanced` led only to the holder that was back | Eased. A random balancer can miss the holder for 30 s by chance, so the trial was wrong. But no taker had to find it among others any more. The one failure was in a variant that also stepped the takers' clocks, and was not traced | It leads each dialler to all three in turn, with the same 30 s |
| `nicked` judges readiness when a round's faults end, and not while peers go on restarting | The draft was wrong: no time is promised while faults go on. For what is promised it is stricter, since all five must be ready in 30 s after each round. The slowness is real, though: among peers that kept restarting, a node with a whole outbound peer waited up to 29 s with no damage, and over 30 s with it, 3 times in 73. The rewrite had also dropped the clean stops | Kept, and every third round stops cleanly |
| `nicked` expected T33 in every run | Too wide. No peer leaves for good there, and no recorded run of it met T33 | Only in a run that has damaged `debts.txt`, though then at any node |
| `nicked` expected H36 after any damage to `bans.txt` | Too wide: it hid a ban that is lost with an illegible file, which is H33 | Only if the damaged file is well formed or empty |

## With the search for T33 and H32

| Change | Why it is as strict |
|---|---|
| `are_whole_after_a_blackout` checks that something is owed just before Bob's restart, and not 1 s after it | The listener's debt is now settled within that second. The faults and the 46 s are the same |
| `nodes_that_start_together_do_not_wait_for_good_for_a_dialler_that_was_merely_behind` also runs with a dialler that has gaps | Its first case is as before, but a search can now settle that. The second still needs the timeout |
| `nor_does_one_that_leaves_for_good_among_late_stamps` shares its start with a new test | The same steps and assertion |

## The audit's `balanced`

| Change | Why it is as strict |
|---|---|
| A round ends only once the takers' `debts.txt` is empty | It only adds a check. One run waited 30 s in vain for digests. By its logs, the takers had been killed 8 ms after the round before, and were then unsure of that round's stamps, whose holder the balancer no longer led to |

## With the fix for W54

| Change | Why it is as strict |
|---|---|
| In `time_file.rs`, `assert_damage_confirms_no_wrong_clock` and `a_slow_stop_does_not_pass_for_a_clock_that_was_set_ahead` also give `record_expiry` the wall clock | That is used only when no time of hiding is given, and both give one. The steps and assertions are the same. Checked by someone who did not write it |

## A second reading of the changes for W47's restarts, N32's models and the wiped node's repeat

By somebody who had changed none of them. The fixes for L34, L35 and W51 changed no existing test, but for taking `damaged_time_confirms_a_wrong_clock` off the list of open cases.

| Change | Verdict |
|---|---|
| `a_debtor_that_is_back_with_an_empty_folder_and_a_new_key_still_settles_it` | **Not as strict.** The test was not wrong: the fix broke what it demands, to end a wrong answer. Its body is unchanged, it still runs, and the README has it under T33 |
| The helpers of `balanced_debts.rs`, and the fuzzers' Folder | As strict. No older step, assertion or draw is gone |
| N32's two models | As strict. They have the stall, the stamps and the message of the expected failures that they replaced, and ask the new rule what those asked the old |
| The wiped node's repeat, and the harness's `repeat` | Stricter than just before, and the other caller still has no excuse. The 800 ms are the node's own limit. It remains one excuse weaker than 0.1.0's |

## Second reading of W47's changes and of `balanced`

| Change | Verdict |
|---|---|
| A round of `balanced` waited for `debts.txt` to empty | **Weaker, and undone.** The wait moved the kill out of the moment in which it shows [T33](bugs/closed/T33-unproven-for-a-lifetime.md#killed-just-after-a-debt-was-paid). The trial was right. Its timing is as before, and the check of the disk comes after the last round |
| Where a taker was killed with a debt on its disk, `balanced` now prints a failure to give digests in 30 s as T33, and does not count it | That is an expected failure. A check that counts then leads to each other listener for 10 s, and demands the digests. Other rounds are as before. A second reading is [below](#a-second-reading-of-balanced-and-two-reverts) |
| `a_debtor_that_is_back_with_an_empty_folder_and_a_new_key_still_settles_it` is expected to fail | **Weaker**, as its entry says: the test is right, and the product has become worse there to end a wrong answer. The README's T33 and the runbook now name that as W47's cost |
| The helpers in `balanced_debts.rs`, and Folder in the fuzzers | As strict |
A second reader found the last two as strict. The first had lost the check that a debt outlasts Bob's restart by 1 s. That is back, at its old moment, for the cases with gaps, which no search may settle.

| Change, with the cut in the search's tries | How strict it is |
|---|---|
| `each_choice_has_as_many_as_the_plain_one_and_they_are_few_enough` bounds all nine searches by one in nine million | Stricter: it bounded each by one in two million |
| `an_earlier_set_is_found_though_some_came_out_of_turn_but_not_if_it_has_one_of_its_own` reverses four on each side, and not six | It asks less, since the search now tries less on purpose, to make a wrong answer rarer. Its check that nothing false is found is the same |

## Undoing a part of the work on T37

| Change | Why it is as strict |
|---|---|
| `a_node_that_is_short_of_time_does_not_spend_it_on_writing_out_all_that_peers_have_described` is removed | It demanded the brief debts that caused [T48](bugs/closed/T48-brief-debts-prove-nothing.md), and checked no answer. Two new stories check the answers in such a heal |

## A second reading of `balanced`, and two reverts

| Change | Verdict |
|---|---|
| `balanced` prints T33 where a taker was killed with a debt on its disk | The timing is the old one, and no check of an answer is eased. **The excuse is wider than T33:** in such a round any node may refuse digests, for any cause, for 50 s in place of 30. Beyond that it counts. It was used in one run. Since the balancer leads to each listener in turn, it was not needed in four |
| Undoing the fix for [T35](bugs/closed/T35-visits-to-a-liar.md) put `should_panic` back on `a_pause_during_a_visit_is_soon_over` | **Weaker than with that fix**, and as before it: the test is right, and the bug is open again. The stories that came with the fix went with it, and a new one shows the denial that it caused |
| Undoing the fix for [T40](bugs/closed/T40-busy-beside-a-peer-that-fills.md) put it back on `a_node_whose_only_peer_fills_during_a_burst_soon_accepts_again` | The same. Its new story demands `busy` behind a thin line |

## The audit's loss of power

| Change | Why it is as strict |
|---|---|
| `lose_power` leaves a file alone if all of it is synced | The same bytes are lost. Cutting a file to its own length gave it a new time, which no loss of power does, and so a listener's folder seemed new. That is [W47's open case](bugs/closed/W47-debt-settled-behind-a-balancer.md#still-open), and it broke "no other listener settles a debt" in one run of `balanced` in five. With both other listeners made to lose power, two runs of two failed before the change and none of two after it. This has had no second reader |

## With the undoing of T47's fix

| Change | Why, and whether it is as strict |
|---|---|
| `so_it_does_if_it_was_wiped_while_its_last_answer_waited_for_a_node_that_was_paused` is expected to fail | [T47](bugs/closed/T47-wiped-during-a-pause.md) is open again. What it demands is unchanged |
| The audit's `lose_power` no longer truncates a file that is wholly synced | Read by someone else: it leaves the same bytes as before, and only the file's time differs, which a real loss of power does not change |

## A second reading of the cut in the search, of that removal, and of the audit's narrower excuses

By somebody who had changed none of them.

| Change | Verdict |
|---|---|
| `each_choice_has_as_many_as_the_plain_one_and_they_are_few_enough` | Stricter. The nine searches that it counts are those that the prover makes: one in full, and eight brief ones |
| `an_earlier_set_is_found_though_some_came_out_of_turn_but_not_if_it_has_one_of_its_own` | **Not as strict**, as its entry says. The test was not wrong: the search was made to find less, so that it is wrong less often. Sets that five or six on each side have overtaken are left to T33. The check that nothing false is found is the same |
| `a_node_that_is_short_of_time_does_not_spend_it_on_writing_out_all_that_peers_have_described` is removed | It came with the change that was undone, and rightly goes with it. But **nothing as strict replaces it**: no test now bounds the debts that a crowded heal writes out. That cost is part of T37, which is open |
| `wiped` | Stricter: no excuse is left, and `recovery.py` is byte for byte what it was before T44 was found |
| `balanced` | Stricter than leading only to the holder: the same 30 s, and a taker must find it among three. It is easier than a random balancer, which could fail it by chance. Read, and not run again |
| `nicked` | Stricter: both excuses are narrower, and the clean stops are back. But every run damages every kind of file, so T33 is still excused wherever a victim has a `debts.txt`, and then for the whole run. One run of this form took 175 s, broke no promise and did not need that excuse. It met H36 once, with a file that was cut short |

## With the fix of W56

| Change | Why, and whether it is as strict |
|---|---|
| `sim: nor_do_they_begin_to_in_the_middle_of_a_long_heal` is expected to fail | **Weaker**, as its second reader found too. Its seed and limit are unchanged, but it passed before [W56's fix](bugs/closed/W56-backlog-behind-a-peer.md), and nothing was found that makes it pass again. Its promises are still demanded |
| `on_the_next_seed_they_do_not` is new | The same on seed 2, which was known to pass when it was chosen. It fails if the fix that the other guarded is undone |

## With the fixes from `9969ad98` on

Each was read by somebody who had not made it. Only those that were found weaker, and still are, are listed.

| Change | Verdict |
|---|---|
| Ten tests of the clock are expected to fail, unchanged | They are the cost of the rule (T13, W106, L42). Each has a sibling that passes. One `expected` text matches any seed |
| The judge of `true_time`, in `ac6e47d3`, `428bf791` and `681fd130` | **Weaker** than its first form. It no longer judges denying, accepting or order once a node has jumped ahead with the peers that are left (T58's cost), and has two more allowances of time |
| `a_holder_goes_on_denying...` asks only that the holder stays ready | **Weaker.** The old test was not wrong: those 404s were right, and are given up. It is back unchanged, as [T90](bugs/closed/T90-holder-waits-for-its-copiers.md)'s expected failure |
| `a_liar_keeps_a_node_unverified_only_until...` has one liar of three, not of two | **Weaker** at first. The old form is back unchanged under another name, and passes |
| `one_of_several_peers_that_stays...`, `a_pause_during_a_visit_is_soon_over` and three set-ups ask for ready, not whole | The old forms asserted denials that the promises forbid. The first is back unchanged, as an expected failure of T68. That expiry ends it is not tested, and the second no longer shows that the pause is the cause |
| `nor_do_they_begin_to_in_the_middle_of_a_long_heal` | Still an expected failure, now for **fresh** and not for its sketches. It passed for some commits in between |
| `a_strain_that_never_ends...` allows a starved node 90 s, not 20 | **Weaker**, on purpose, for T37. The old limit is back as an expected failure, [T83](bugs/open/T83-starved-node-does-not-sweep.md) |
| `a_repeat_of_what_has_come_during_the_handover...` is replaced | It asserted L48. Its successor no longer tests a repeat |
| `settings_that_an_earlier_release_has_adopted...` asks for `adopt` again | The cost of L46 |
| The bridge's test of a partial node has only a unit test as its successor | **Weaker.** It was new, and pinned T64's cause |
| `and_in_those_that_are_known_to_fail` | It runs all seven worlds, but any one failure satisfies it |
| `and_if_its_clock_is_then_put_right_across_a_restart` is now a plain test | Its node is given its seed again after the restart, or it could never reach the holder. Its debts now pass through their text |
| The judge of `true_time` no longer takes an inbound peer's time for evidence if it came beside an outbound vote | `docs/api.md` says that it is none. Seed 316739 failed by that |
| T72's story and its case are expected to fail again | Its fix gave wrong 404s (W161), and was undone |
| Four tests of partial files give the cut file its length back | L15 no longer copies a cut file. That hid N63, and cut forms were added again |
| Four tests of partial files write the file's last bytes, where they gave it its length | Such a file now ends early (L15), and is no longer copied. Their assertions are unchanged. The old form is in `assert_survives_a_full_pool`, and in a new test of the room that it gives up |
| The test of a segment's spare lost one case, and its check that the spare is removed | It was weaker. Both are back |
| The test of `--from now` lost its lower bound, and the ledger's stand-in for an earlier release knows `now-MS` | It was weaker. The bound is back, and the ledger has two stand-ins that refuse `now-MS` |
| Two tests of `--from now` at an earlier release are replaced | They pinned the starts that skipped (W160). The one has the same bounds, four minutes sooner. In the other, the first payment now comes before the request is read |
| In `full_disks_share_a_slice`, the peer accepts its own payment only once the holder has died | Full nodes now ferry that payment to the holder, so the case could not be set up. It asks the same, and fails on the commit before W33's fix |
| The oracle's worlds mostly have places, the pinned seeds 202535, 3 and 7 none | A changed workload. Seed 2669 had passed by luck, and is known to fail again |
| `stamps_that_are_ahead_do_not_keep_its_crossings_from_the_past` was removed | It is back unchanged, and passes |
| `yet_none_of_them_denies...` was given 15 s more after it had failed | Undone, and the node was mended |
| The seven tests of `legacy_pool.rs`, and the scrub's case | Rightly replaced |

## With the fixes from `de78f2c9` on

Each was read by somebody who had not made it, and so was the stories' driver. Those that are not listed were found as strict or stricter.

| Change | Verdict |
|---|---|
| `no_number_of_departures_pushes_out...` bounds the debts by 256, and not 64 | **Looser** on purpose: that is T91's cost |
| Two tests of `--from now` at earlier releases | As strict about skipping. One allows more repeats, which is W160's cost |
| `full_disks_share_a_slice` is set up in another order, since full nodes now ferry | Narrower, and it fails without W33's fix |
| Four tests of partial files use a copy that writes its end first, since one that is given its length is now left alone | The same assertions. **Weaker** in that no hole is tested for the latter where there are no leases |
| The new test of L69 failed by deleting 500 ms late, and the new one of `ago` by a rounding of 1 ms | Both bounds were wrong, and were eased before they were committed |
| The new test of W167 was rewritten with the second form of its fix | It no longer says what a new follower gets from a node that has never caught up |
| `nor_do_they_begin_to_in_the_middle_of_a_long_heal` is a plain test again | Stricter. It failed on several commits, and the protocol was changed until it passed. It and its sibling still move with any change |
| `a_new_folder_refutes_a_clock_from_before_the_program_was_written` is removed with the mechanism that it pinned | A stricter one in `clock/tests/memory.rs` replaces it |

## With the fixes from `8d98c759` on

Up to `a0269a96`, commit by commit, and by reading alone. Each was read by somebody who had not made it. No scenario, rule of the oracle or step of CI was changed.

| Change | Verdict |
|---|---|
| `the_node_does_not_wait_for_ever_for_a_client_that_may_be_gone` pinned the 503 that was T103. It asks that of a page now, and that a wait of 17 s for a transaction gets its usual answer | Rightly replaced, but **weaker**: that answer is not timed, so `not_found` at 15 s would pass. Two other tests rule out an answer at once |
| `nor_do_many_large_ones`, which was new, is removed with the look-ups that it tested (N68) | **Weaker**. The bug is back, and `nor_does_a_long_chain_of_them` has another workload. `submit_whole_few_large_lines_cost_the_rest` is expected to fail again, but CI does not run it |
| The half without peers of `nor_does_one_just_after_another_boot...`, which was new, is expected to fail, since that part of W181's fix was undone | **Weaker**, and listed as open. It ends at its first failure, so it no longer checks both the boot and the step back. The half with a peer is unchanged |
| `submit_whole_floods_a_thin_line` is expected to fail (T101). It failed six runs of nine before these fixes | Its checks are the same, but it is **weaker**: H77's 33 lost lines would be expected too. `but_those_that_are_only_slow_still_count_as_under_way` still tests that fix |
| `clean_stop_after_a_blip_ends_all_digests`, which was new, is expected to fail, after it failed one run of four (T105) | Its checks are the same, but it is **weaker**: it would not show the loss of the fix. `a_node_that_has_handed_over_leaves_nothing_unproven` would, and is unchanged but for a helper |
| `ban_at_a_listener_that_has_always_been_behind` came into CI as an expected failure, and left it once H78 was fixed, since it allows only 1 s | The case is unchanged, and must now pass. **Weaker** in CI: the node's test in its place checks the disk and a restart, but not that second |
| `no_crash_during_a_deletion...` failed one run of twelve, and `verify`, by which it judges, now accepts one more form of a torn roll (W198) | The test is unchanged, and the command was wrong. **Looser** only during a deletion, and the checksum must still fit |
| `Paused::struck` in the new `unread.rs` closes the gap, and then began to use a segment that is not sealed | The first is stricter. The second is **another workload**, with no reason recorded: its three tests have no sealed form. The assertions are the same |
| `a_node_that_is_behind_after_a_restart...` pinned the allowance of 8 s that was W183 | Stricter: a node that has not caught up gets none |
| `a_link_whose_other_end_has_vanished...` also checks the limit with traffic, and that it can be lifted (H83) | Stricter. But it checks only the socket, and not when the bridge lifts the limit. CI runs neither case of that |
| Seeds 700444, 724396, 724589 and 1721018 of the oracle must now pass, as must two new ones | Stricter. 912751 is a new expected failure, which is said to fail before these fixes too |
| Ten cases are no longer expected to fail. CI runs eleven more cases, four of them as expected failures | Stricter. None of the ten was edited, and CI runs only one of them |
| `ledger_copes_with_what_earlier_releases_say`, `no_hole_is_punched...` and `a_file_that_cannot_be_opened...` gained checks, and the simulated disk can forbid a file | Stricter |
| Unit tests of the address book, the bans, the lists, the caveats and the descriptions, and the search of `copying.rs`, follow changed helpers | As strict: the same numbers, seeds and assertions |
| `audit/cases/run` counts expected failures apart from skipped cases | The verdicts and its exit status are the same |
| 35 cases came from testing on real nodes | Each is as it was written there but for the first line of its docstring. None was left out |

Since then, that wait of 17 s is timed too, and the three tests of `Paused::struck` were run once with a sealed segment, and passed.
W192's new story failed its bound of 10 s before it was committed, since a dial hung across the restart, and allows 17 s. Nobody else has checked that.

## With the question before a denial, imports and the new rules of time

From `c1710f9c` on, by somebody who had written none of it. **The lesson:** the worst weakening was in tests that nobody had touched. A `GET` now fetches from a peer, so a test that polled one ID no longer showed that the flood or the repair works.

### What was weaker, and is restored

| Change | What could pass | Now |
|---|---|---|
| A `GET` fetches, and `holds` in the cases, `serves` in the audit and `wait_for` in the node's tests were a `GET` | A flood or repair that delivers nothing, and a false `relayed` while its node still runs | They first look at a digest or a listing with `partial=true`. Six cases with a `GET` of their own use them too |
| Once digests asked the peers, the oracle no longer judged what a node says without asking | A status that is not `partial` too soon. Peers of `c1710f9c` go by that word | Every pinned world that must pass is judged by that too, but for 914342, which never passed it |
| `one_whose_peers_clocks_are_behind_waits_for_a_backlog_that_is_spreading` was excused from that, after it failed | The same. The test was right: it failed at `048face9` with nobody asking | The excuse is gone. It passes at `6d6e8f01`, and the cause was not traced |
| Five checks that forbid being ready, and the oracle's rule on silence, went from `caught_up` to `/readyz` | A node that opens its gate too soon while `/readyz` says 503 for a backlog | They judge `caught_up` again |
| Any world that is known to fail could also break the rule of `/readyz` | A new fault there, in seven worlds | It must be named. No world needed that |
| The audit excused "the clock is in dispute" at any node, within 30 s of any wrong clock | A sound node that refuses what it accepted, though most of its peers are right | In `clocks` and `steps` only the node with the wrong clock is excused. The other trials keep the wide excuse |
| The audit took any listing that was broken off for "not yet" | Listings that break with no cause | Only near a wrong clock |
| W11's story asserted that nothing is denied of a payment that the node holds | Anything, since nobody asked | It demands 503 |
| `a_segment_of_its_own_with_one_damaged_record...` went with the tests of other pools | A store that disowns a synced file | It is back, but syncs the record and lets the store tidy up. In its old form it fails: a file with nothing intact that was never synced [can pass for foreign](../docs/store.md#foreign-files) |

### What is still weaker

| Change | Verdict |
|---|---|
| `what_is_fetched_again_is_listed_before_its_children` asks again after a 503 | The order is judged as before. But the refusal is new, came in four runs of four, and was not traced |
| The oracle's search judges the status only with `FORM=status`, and six stories are excused from it | None of those six passed at `c1710f9c` |
| What is left of [N26](bugs/closed/N26-thin-uplink-between-peers.md) has no test, since seed 1942 stopped showing it | The three seeds that were expected to fail must now pass |
| `pairs` excuses `busy` and `not_ready` at sound nodes near a wrong clock, `steps` has a fifth node, and `bequest` excuses 503 at all three | The contract allows those refusals, and no 404 or loss is excused. But a needless one would pass there |
| Seed 110 of `busy` is unchanged, but the product was tuned to it | It passes with only [one of the constants that were tried](decisions/digests-and-names.md), so its pass is no evidence |
| Seed 915752 is expected to break only the rule of `/readyz` | At `2dde03e3` it gave a wrong digest too, and at `6d6e8f01` it does not. That fault may only have moved to other seeds |
| Seed 913786 may break two rules, and not one | Both are W155 |
| `arbitrary_messages` and `hostile_network` draw other histories from the same seeds | They send more kinds of message, and demand that each question is answered once |

### What is as strict

| Change | Why |
|---|---|
| Stories ask as a client does, by ID and by digest | One question could fetch what the other would have denied. So the 261 stories about denials were run with each form alone, and passed |
| `tumult` gives a node with no pool room for its start | No release can make a pool on a full disk. It is full again just after |
| `bequest` looks for losses after the heal | The leaver's pool is gone by then, so only the heirs' disks can have them |
| After damage, the audit lets a node leave out of its listing what descends from a lost parent (W51) | It must still serve each, while it is cut off from its peers. The order of a listing has lost its excuse |
| The store's search of outages imports a file that has come back | Only what is in that file is offered, and only a file that the test took away may be foreign. One excuse is gone. The model and the search of losses of power are unchanged |
| `true_time` | Stricter: it also forbids serving what has expired, though only at a node with at most one seed whose own clock was always right |
| Five cases of a clock that is set back use a network of one | Any OK now fails them, and not only a lost one |
| Expected failures of T13, T59, W128 and H33 are inverted or deleted | Each demanded what the contract rules out. The netgroup's story no longer shows that three links are one vote, but the next one does |
| About 250 Rust tests and 80 cases are deleted or renamed | They are of peers of 0.1.0, the all-clear, files that are copied in, the old small files, or the bridge's steps and unnamed parents |

### Planted defects

Each was planted alone, and never committed. All were found.

| Defect | Found by |
|---|---|
| A peer's "yes" is ignored | 12 of 294 stories, and 2 of 47 pinned worlds |
| A digest is given without the comparison | 14 stories, and 2 worlds |
| A node always says that it has caught up | 18 stories, and 43 worlds |
| No stamp is ever in dispute | All three tests of `true_time` |
| A peer in arrears turns no client away (N26) | 5 of the 27 tests of `busy`. A sixth failed at that commit without it too |
| A sealed file's new entry is not synced before the rename | 2 of the store's 196 tests. Its older searches did not find it |
| Nor is a rewritten file's | 1, likewise: `no_loss_of_power_makes_a_file_of_its_own_pass_for_foreign` |
| A file with sectors that cannot be read is disowned | 3, with the search of outages |

### Not checked

The 14 cases that are expected to fail were run once. Eleven failed with the symptom that they describe, and those of T4, T106 and T112 passed.
The deleted cases and most deleted tests of the store, the client and the old small files were judged by their names and their authors' reasons.
Expected failures in Rust were checked only for their messages, and most ordinary tests of the `tidewire` command still take a `GET` for proof that a node holds something.

## With the slow comparing under an overload

`comparing_on_32_links_does_not_keep_the_processors_overloaded_after_a_surge` expected seed 2 to resume late. It now demands that all four seeds pass.

## With the fixes after `16d6c9c3`

| Tests | Change | Second reading |
|---|---|---|
| `admin`, `customers`, `connections`, `procedures`, the manifests' and the OpenAPI check | The operator's routes need the admin token | As strict |
| 19 tests of the node, and one of payments | Their lone node does not listen, or has a peer | The assertions stand, but they then missed W327 |
| `a_frozen_peer_among_many_...`, `a_peer_that_is_frozen_or_has_been_wiped_...`, `late_stamps_that_meet_a_liars_counts_...`, the case `only_outbound_peer_falls_silent`, the audit's `frozen` | 503 while a frozen peer is linked, where they demanded 404. That case's new limit was first 11 s, and was raised to 14: old and new code refuse until 13 | They follow the amended promise: stricter on safety, weaker on availability |
| `but_one_that_has_only_dialled_in_stops_no_404` | Removed, since it demanded W35. Its twin no longer fails | Follows the amended promise |
| `an_outbound_peer_that_will_not_say_...` | No bound of 35 s for a peer that says that it cannot look. **Two stories that passed are now expected to fail (T228)** | **Weaker,** though the amended promise covers it |
| Three stories that demanded that evidence lapse after 30 s | They demand that it is kept | As strict |
| `nodes_stay_unready_without_a_dead_holders_backlog_...`, and two in `vouching.rs` | Ready after 30 s, still with no denial, where they demanded unready for 60 to 90 s. That is H35's fix | **Judged weaker:** the promise's 30 s speak of a linked peer |
| `json_names_the_parents_...`, `a_follower_from_now_that_has_had_nothing_yet_...` | They wait 5.1 s before following | **Weaker.** W325's case has the strict demand, and is expected to fail |
| Five tests of reboots and downtime | Eased for W265 and L10 | Judged weaker. Those parts of the fixes were undone, and the tests restored |
| Two of the bridge | Ages of 122 and 124 minutes in place of 70 and 120, for N98 | The promise is not weakened |
| `nor_does_it_for_long_if_the_node_stays_partial` | The node now says `partial` itself, so the test demands that the bridge has seen it caught up and partial, whoever said so | Sound |
| `heal_spreads_one_listeners_doubt` | Digests are demanded of three further listeners, **and no longer of the doubter's own peers** | Sound, by the amended promise |
| `Node.pay` of the cases; `follower_is_not_told_what_expired`, `orphans_count_as_held_for_ready` | Set-up only: it waits out the `busy` after a reset of all links; a lone listener gets a peer | The listeners are sound. **`pay` is eased,** and the case of T242 has the strict demand |
| `lost_parent_blocks_all_later_payments`, `new_node_chases_expiry`, `newcomer_among_full_pools`, `two_full_nodes_in_a_row`, `dead_seeds_push_out_a_lost_peer`, the audit's `absentee` | Stricter: a GET is no delivery, the limits are the promised 10 and 30 s, and no wrong 404 is excused | None |
| `heal_starved_by_newest_orphans`, `strangers_splits_take_a_core` | Marked as expected to fail (T37, T26). Both failed on `16d6c9c3`. The first now allows 30 s, not 40 | None |
| `a_carrier_keeps_to_the_cap_on_uploads` | It demanded that five times the cap be accepted for 10 s, which is N103. The same 10,000 now come in 2 s | Sound |
| `stamps_that_are_ahead_do_not_keep_its_circuits_from_the_past` | A fourth node gives receipts. Without it, some payments are now refused on an idle line | **Eased.** The old form is back beside it, and is expected to fail (T241) |
| `procedures.rs`, `runbook_as_written` | They follow the runbook's new lines for a backup and a restore | Sound |
| `lone_listener_sends_every_dialler_a_copy` | **It passed, and is now expected to fail (T243)** | None |

## Six changes between `c1710f9c` and `16d6c9c3`, read again

The Rust tests were judged from their commits and the promises. The cases were run on real nodes.

| Test | Change | Verdict |
|---|---|---|
| Two stories, in `places.rs` and `balanced_debts.rs`, that are now `and_should_settle_its_debt` (`9adc5412`) | They passed, and are expected to fail | **The old tests were right, and the system got worse:** after a fault, all nodes are promised to give digests. But they passed by a guess that also gave wrong 404s (W47, W98), so the change should stay. Their assertions and 15 s are intact. The bug is [T33](bugs/closed/T33-unproven-for-a-lifetime.md) |
| `new_volume_is_never_known_again` (`51cf6c59`) | Likewise | **The same.** It still fails: after 75 s both nodes are ready, and refuse a digest. Its control passes |
| `one_wrong_dialler_makes_a_listener_deny_its_pool` (`e9e8c481`) | 503 for what it accepted, where it demanded 200 | **The old test is wrong by [the rules of time](decisions/clock-rules.md),** which changed the promise. This listener has no outbound peer, and to serve on its diallers' word lets strangers revive what has expired (W11). The new form allows no 404 either, and also demands that each repeat is `accepted`. It passes, and the old form stops at its first 503 |
| `a_node_that_starts_hours_ahead_…` (`1d8af974`) | It serves once two peers refute its clock, where one did | **Wrong by the same rules:** one peer makes a dispute. With one, it still demands the relay, and now the 503. **But it no longer checked `busy` with one peer.** The case `one_peer_refutes_a_clock_that_is_ahead` restores that, and passed four runs of four |
| `a_peer_that_shows_and_withholds_stops_denials_only_for_a_while` (`6e014b79`) | A digest of later stamps, in place of the withheld payments' | **The old test was wrong.** Both forms ask for an ID that nobody has. But the old one also demanded a digest of that ID's slice, without a payment that a linked peer had accepted there |
| `a_rule_that_cannot_keep_up_means_busy_and_holds_nothing_else_up` (`3b8f11b1`) | Two batches of three are refused, where one was | **The old count was of the old design,** which had room for 2,000 and let a batch in it wait without a bound. A request with no turn in 0.4 s is promised `busy`, and here only one gets a turn. The count is still exact |

### Twins at the promised limits

| Test, and its limit | Twin, and the promise | Result |
|---|---|---|
| `pairs_behind_a_balancer`, 120 s | `balanced_pairs_meet_late`, 30 s | **Late in three runs of four:** [T255](bugs/open/T255-balanced-pairs-meet-late.md) |
| `overload.toml`, 30 s | `overloaded_lines_deliver_late`, 10 s | **22.4 s:** [T256](bugs/open/T256-overloaded-lines-deliver-late.md) |
| `thin-uplink-long.toml`, 30 s | `uplink_that_stays_thin_delivers_late`, 10 s | **33.8 s, beyond its own limit too:** [T259](bugs/closed/T259-uplink-that-stays-thin.md) |

## With the fixes after `685ff5d1`

A second reader saw the changes up to `b38e910a`. It found one eased test, `denials_beside_greed`, which tried again until a round passed. That was undone, and nobody else has read its present form.

- `pages_get_on_though_each_is_from_another_node_…`: its nodes are networks of one. As listeners without peers, they rightly refused another node's cursor whenever the test ran slowly.
- `and_should_do_so_within_a_second` (T102), `streams_get_past_over_a_million_parents_…` (T202): no longer expected to fail. The second is stricter.
- Case `import_calls_a_longer_life_expired`: all four imports say `--clock-is-right`. Its third demanded status 0 by an unconfirmed clock, which is L99. The statuses are unchanged.
- `denials_beside_greed` (two tests in the node's `lookups.rs`): one round, and at most 4 of 40 refused, as before. A GET is left out, whatever its answer, if either node was measured to pause for 250 ms during it or in the second before. After 120 s it judges those that it has. Pauses had given 11 and 34 of 40. Both fail with their fixes switched off (run before the 120 s were added).
- `links::and_within_ten_seconds` (T32): no longer expected to fail. New ones that are: `so_should_the_first_payments_after_a_common_start`, `any_number_of_descendants_can_be_held_back`.
- The store's `prepared.rs`: the set-up begins again if it takes over 64 syncs. It had once run into a second segment, which a test miscounted. No assertion changed.
- `even_if_it_has_yet_to_record_…`, `a_seeds_name_that_is_given_a_key_…`, `peers_that_are_found_late_…`: their bodies moved into helpers. Unit tests of `credit` and `requests` use the new type of receipt.
- Two new tests of heals were changed before they landed, after they had failed:
  - `chains_under_one_stamp_cross_a_heal_without_a_storm_of_duplicates` first allowed each node half a backlog of duplicates. It now has its case's limit, a mean of one. Its cut went from 60 s to 25, since it ran for 212 s.
  - In `long_heals.rs`, the origin was first a node without outbound peers. It now has some, as in the case.
- `listeners_do_not_turn_away_the_nodes_that_a_surge_has_put_behind` ran no seed. It runs 1001, and is expected to break `delivery` alone (T4). `comparing_on_32_links_…` runs seed 1.
- No longer expected to fail, limits unchanged: the stories of N26, T241, T43 (renamed without "should"), T236 and T21.
- The search has a new rule, `Diverges`, and new worlds from seed 100,000. Older seeds draw what they did.

| Test | Change | Reason |
|---|---|---|
| `every_no::what_a_stranger_has_no_budget_to_look_for_should_not_be_denied` | Spends a real budget. Split: own submission (passes), older payment (expected to fail, W342) | It forged `Unable`, the very reply for which `a_stranger_that_will_not_say_stops_none` demands a 404 |
| `nor_should_it_at_a_peer_that_it_has_not_asked` (renamed), `a_pause_during_a_visit_is_soon_over` | No longer expected to fail | Fixed |
| `overdue::outcome` | Also demands the same after a restart | W335 |
| `ordinary_life::healthy_nodes_refuse_little_beside_restarts_and_deaths` (new) | Split: restarts only, same limits; with deaths, 5% on 15 seeds, expected to fail (T113) | One death can leave T33 |
| The oracle | Rules `Linked` and `Stranger` for all seeds; strains from seed 20,000,000 | Stricter |

`stop_drops_the_window_of_a_steady_pipeline` once ended with an error, since its client wrote to a connection that the node had closed. It now reads on, and counts what is unanswered as before.

A second reading of the changes since `b38e910a` found two weaker. `denials_beside_greed` passed with no fair sample, and now demands forty.
And `healthy_nodes_refuse_little_beside_restarts_and_deaths` was not new: it had passed with deaths, and now no passing test bounds refusals beside those. That stays so while T33 is open.

## With the fixes after `5d1a3c28`

| Test | Change | Second reading |
|---|---|---|
| `restarted_bridge_doubles_an_early_child_of_a_payment_passed_over` | Its parent is 15 s beyond the hour in place of 5, with a `max-clock-error` of 10 s. Since W341's fix, the children of a nearer parent wait for it | Needed, and as strict: it still fails on `685ff5d1` and `16d6c9c3` |
| `a_key_outlasts_damage_and_can_still_be_replaced` | A new key takes removing the copy too, and it demands an error before that (L103) | Needed, and stricter |
| `full_node_keeps_its_payments` | Its set-up waits out T242's `busy` | As strict for N5: both forms fail on `4d7d72a` |
| The harness of `testnet` | A thread for every two cores, in place of four. It had timed its own lag | As strict. Below 32 cores, figures compare only under the same harness |
| The tests of T12, T83, T180, T253, N131 and W342 | No longer expected to fail. T12's gains a seed | As strict |
| `what_crosses_its_cap_takes_under_ten_seconds` (renamed) | No longer expected to fail (T270) | As strict: its network, load and 10 s are unchanged. By itself it would pass if all were refused, but `so_does_one_whose_full_peer_has_the_cap` demands over 300 a second of the same run. It judges only an overload's third minute, as it did |
| `denials_beside_greed`, at `8c72cd7b` | It counts the 404s among 40 fair GETs, and a GET that 120 s had no room for counts as refused | Stricter than its form before, and as strict as `16d6c9c3` for the budgets that it guards: 36 of 40, in one round. **Weaker in one way:** a pause is any 250 ms between a node's inputs, so a stall that the greed itself causes is left out too. That fails it only if it leaves fewer than 36 fair GETs in 120 s. Judged by reading |

## With the fixes after `58c51d32`

The second reader wrote none of these changes, and judged them by reading.

| Test | Change | Second reading |
|---|---|---|
| `diallers_own_payments_keep_listeners_unready` | It had to pass, and is now expected to fail (T300) | **Weaker:** its checks are the same, but no verdict of it fails a run. It failed by chance, and its margin was as thin on `16d6c9c3` |
| `restart_beyond_a_full_node_ends_denials` | It showed T292, and now stands for T301. It is still expected to fail | As strict. So the case that first showed T292 does not show its fix: two new cases and a story do |
| `so_should_the_first_payments_after_a_common_start` | It passed for some commits, until T32's fix was taken back | Just as at `58c51d32` |
| `vanished_pool_is_denied_beside_a_peer`, and the cases of N138, N140 and N141 | No longer expected to fail. `full_node_mends_only_a_little` gains `--traceless` | As strict: the same steps and limits |
| The audit's `operator` | Its impostor also removes the key's copy, as a new key has needed since L103 | Needed, and as strict: no check has changed |
| `forgetting_one_thing_leaves_the_rest` | The record has two more members, and `forget missing` clears one | Stricter. The shared sample leaves both empty, since an old folder cannot have them |
| `nodes_that_start_together_beside_a_clock_that_is_a_lifetime_behind_…` | No longer expected to fail (T186). Its case gains `--lifetime` | As strict: the story's body and the case's default are unchanged |
| `runbook_cannot_mend_at_a_node_with_only_customers` | It takes its commands from the runbook, where it ran `watch` with the settings alone. No longer expected to fail (T282) | As strict for what was reported, which was the runbook's procedure. **The old command still gets 401,** and no test demands otherwise |
| `and_what_a_departed_peer_with_fewer_has_shown_it_is_not_denied`, which was new | The peer leaves after 0.6 s in place of 15, and the story demands that this leaves a debt | Stricter: it now shows what the attempt at T239 denied |
| The cases of T259, T293, T294 and T295 | No longer expected to fail. `simulating.py` takes the promise as an argument | As strict: the same seed, steps and limits. T293's new stories allow 1.5 s where about half a second is promised, which stays open |
| `holder_without_its_volume_settles_a_circuits_debt`, which was new | The full node is stopped too, since its own debt hid the wrong answer | Stricter |
| Two stories in `deaths.rs`, which were new | Expected to fail, since `cf1ee271` was taken back. Their bounds are the same | Not read by another |
| `limited_chain_rests_long_before_it_tries_the_spare`, which was new | Unchanged, but out of CI: it failed there for one payer of six (T322) | Not read by another |
| The audit's `absentee` | Its denials are no longer excused under W48, which is closed | Stricter. Not read by another |
| `one_get_of_a_lost_payment_ends_digests_again` | Its wiped node's `pool-has-vanished` is removed, as the changelog says. Since W349's fix, its set-up had failed in one run of two | The same checks. Not read by another |
| The audit's `upgrade` and `spanned` | One check of each is expected to fail (T323, T324) | **Weaker,** though `upgrade` still fails by its time. Not read by another |

## When 0.1.1 was dropped

[Its entry](decisions/dropping-0-1-1.md#tests) lists the tests that changed.

## With the pledge

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| The story `neither_the_node_nor_its_peer_denies_a_submission_that_has_gone_with_the_pool_and_all_else_is_denied` | Deleted with the list that it read. The pledge is the node's, which stories do not run. The cases `vanished_pool_is_denied_after_a_clean_stop`, `pool_vanishes_just_after_a_submission` and `snapshot_of_a_running_pool_goes_unnoticed` demand the same of real nodes, and `a_vanished_pool_leaves_in_doubt_only_what_had_no_receipt_and_only_until_that_is_back` has the restarts | Stricter about the payment: the peer's digests are refused too. **Weaker about another ID of the same 64 ms,** which now gets 503 where the story demanded 404. Other slices still must get 404 |
| `forgetting_one_thing_leaves_the_rest` | The record no longer has `vanished` | `once_the_operator_gives_a_vanished_pool_up_only_its_ids_are_not_denied_and_after_forget_none` demands that of the pledge |
| Four cases of W349 and W372 | No longer expected to fail | The same steps and limits |
| `a_listing_that_meets_damage_is_broken_off_and_a_node_with_nobody_to_ask_admits_the_loss`, now `…_denies_the_loss_only_on_its_operators_word` | It demanded the 404 that is W471. It now demands 503 for the payment, 404 for other stamps, and 404 for the payment after `forget missing` | Stricter. The old demand was the wrong answer |
| `even_if_the_node_has_restarted_since_it_mended_that` | It took that 404 for the sign that the repair was over. It now takes a 404 for another stamp, and demands 503 for the payment | The same checks of the follower |
| The case `import_search` | Its imitation of a loss of power took back the pool's last write, whose OK it had waited for. It now takes back the pledge of that OK too | The same seeds, steps and checks. A real loss of power amid that write comes before the pledge. With only the pool taken back it was a rollback, which the node rightly reported |
| `any_number_of_descendants_can_be_held_back` | No longer expected to fail. It gives each record its size, 64 B | The same 70 million positions |
| `a_start_keeps_the_room_of_a_segment_that_has_gone_or_been_cut_meanwhile`, and the case `full_node_never_gets_back_what_left_no_trace` | One more form, in which the `.count` goes too. The case is no longer expected to fail | Stricter |

## When bridges of 0.2.0 had to stop first

`old_and_new_bridge_double_a_child` was expected to fail, with one bridge of 0.2.0. The guide now rules that out (W358). The case is now its former control,
`bridges_that_are_upgraded_together_make_one_child`, which has the same cut and demands one transaction for each child.
## With the time service as a witness

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| The cases `fast_clock_deletes_though_all_peers_refute_it` and `stalled_node_with_a_fast_clock_deletes` | 200 for a living payment that the node's fast clock calls expired. Now 200 or 503 throughout, all on its disk at the same moment, and 200 for all once its wall clock is put right | A disputed time now gets 503 (W106). The steps and limits until then are the same. The first now also forbids a 404 on the way, and the second also looks at the disk |
| `a_node_serves_by_the_latest_of_its_own_time_and_its_peers_word`, `a_quorum_that_falls_behind_a_confirmed_clock_leaves_the_time_in_dispute` | Three rows had a quorum overrule the node's clock. They now demand the dispute | The same inputs, and an exact time for each |
| `the_first_word_and_one_that_ends_a_dispute_are_news_at_once` | Its dispute ended by a quorum against the node. It now ends by a quorum against one peer | The first no longer ends a dispute. The same two events must be news, and no other |
| `half_of_the_outbound_votes_or_else_…`, and the stories of `netgroup_against_a_seed_and_a_stranger` | The node now has a time service | The same verdicts. A new test demands `busy` without one (W337) |
| `whatever_any_peers_say_a_right_clock_serves_nothing_that_has_expired` | One outbound liar. Now up to five | Stricter |
| `a_node_serves_nothing_expired_though_most_peers_share_a_wrong_time`, `nor_is_what_a_stranger_has_named`, the case `node_accepts_by_a_refuted_clock` | No longer expected to fail. The second also restarts the node | Stricter |
| The audit's `spanned` | Its check of readiness is no longer expected to fail (T324) | Stricter |
| Every case | It cannot read the machine's time service | The same verdict on any machine |
| `check_unit` in `deploy/tests` | The unit's filter has a third line, which allows two calls. That raises systemd's exposure score to 1.4, so the limit of 1.3 is now held against the unit with that line closed | The same limit for all else. It also demands that the unit has no capability, that every call which was seen is allowed, and that one of the two is seen |
| `addresses_are_checked_and_spelled_one_way` | A final dot was dropped, and is now kept (N493) | It has seven more spellings |

## With the log reader

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| Every test of the store that calls `assert_holds` | It now also demands that the log and its landmarks list just what is held | Only checks were added |
| `hashes_that_begin_alike_are_sorted_and_a_repeat_replaces_its_row` | It also demands the order of the log | The same |
| The simulator's `it_answers_as_the_simplest_pool_does_and_a_crash_takes_just_the_unsynced` | It also compares logs and landmarks. Its 300 transactions are picked so that some are landmarks | The same seed, steps and checks, on other transactions |

## With the voucher book

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| `no_unit_is_used_twice_through_kills_power_losses_rot_clock_steps_and_restores`, before its first commit | It kept the clock from being behind only for the first *attempt* to open a restored book. In seed 7 that attempt died before any write, and the clock then stepped back. Now the clock is not behind until one attempt has succeeded | That history leaves the same disk and clock as rolling back both, which no book can detect, and which a test of its own shows. Seeds, limits and checks are the same. With the book's real fault put back (a floor that is not saved), it fails at seed 9. It has had [a second reading](changed-tests-review.md) |
## After the first full run with the time service

`a_node_that_starts_hours_ahead_relays_what_it_accepted_and_serves_it_once_two_peers_refute_its_clock` demanded 200 for a payment that had expired by the node's own clock. The rule for a disputed time now makes that 503.
With the same steps it demands that 503, the same refusal of submissions, and then the payment once the clock is put right. Its name ends in `once_its_clock_is_put_right`.

## With the envelope of version 2

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| `each_broken_rule_is_named`, and the wire's test of malformed bodies | The parser refused version 2 as unknown. It now knows that version, so they use 3 | A node without an owner still refuses version 2, which two new tests in `node/tests/node/validator.rs` demand of clients, imports, the flood, pulls and the replay |
| The fuzz target `transaction`, and the tests of `crates/grants` | They take a parsed transaction, of either version | The same inputs and checks |
## Before the switch from debts to gaps

No story names `Debt` or `Saved::debts` any more, but for the helpers in `stories/network/saved.rs`. Faults, loads, seeds and limits are unchanged. They were converted by someone who writes none of the switch.

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| All that read `saved.debts.is_empty()`, in `debts`, `balanced_debts`, `unproven`, `borne_out`, `bypass`, `deaths`, `places`, `uncrossed` and `stopping::last_pool` | Now `recalls_a_gap`: a copy of the node is started from its disk, and its status names stamps of which it gives no digest | An assertion that both are equal held at every call, in all 181 stories of those files. With nothing saved, 23 fail. With a saved list that never becomes empty, 24 do |
| `but_a_payment_that_only_she_held…`, and the two `but_her_parities_do_not_hide…` | Any debt was enough. Those stamps must now include that of her payment | Stricter. They are among the 23 |
| `a_debt_is_recorded_with_the_answer…` | Two debts on record. Now one or more for each of the two holders, and none for another node | It names the holders. One of them may have two records |
| `places_are_kept_with_a_debt`, now `a_node_that_restarts_still_knows_where_its_debtor_ran` | The line had three numbers of a place, said `claimed`, and was read back the same. It is still read back the same. After a restart, an empty folder in that place settles the debt, and one in another does not | It fails if places are not read back. The word `claimed` is no longer checked |
| Those that plant or reread debts | They call `damage_gaps`, `plant_debt_line`, `reread_gaps` or `put_gaps_back` | The same inputs |
| The interceptor `name_nothing` | It gave no names or snapshots. It now gives no claims or samples either | Only more is withheld |
| `arbitrary_messages` | Peers also send claims, samples and receipts, true and false. That redraws its trials | Only messages were added, with the same seeds and checks |
| `all_wait_for_a_peer_that_dials_elsewhere` | The dialler was killed once a fingerprint of it was on record. Now once anything is, or it has subscribed | With debts the first comes 0.6 s before the second |
| `holder_without_its_volume_settles_a_circuits_debt`, `corners.balanced`, and cases that only print | They read `gap` lines of `state` as well as `debt` lines. The first also demands a refused digest before it begins | The same lines today |

## When `import` stopped serving nodes before 0.2.1

The case `import_into_a_release_that_does_not_name_its_network` demanded that an import into such a node succeed if the two shared a payment, or with `--same-network`. The amendment on earlier releases ends that. It now demands a refusal that says to upgrade, and that nothing was sent. Its checks of renamed networks and of starting afresh are unchanged.

## With the stock sponsor

`payments-sponsor` is gone, and `tidewire sponsor` has its job.

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| The four unit tests of `payments/src/sponsor.rs` | Removed with that module | `sponsor/src/desk/tests.rs` has twins for the limit, other stamps and the free repeat. The case below has the other sponsor |
| `second_sponsor_replay` | The same replay of an overheard draft, now at two stock sponsors | It also replays the whole request, and fails unless the payer's own limit is untouched |
| `a_payer_who_spams_every_node_at_once_is_held_to_the_limit_and_the_nodes_still_agree` | Only its self-endorsed payment is left, as `a_payment_that_no_listed_sponsor_has_endorsed_is_refused` | The limit and the unknown payer were the removed program's. Their twins are in `desk/tests.rs`, `sponsoring.rs` and `clients/tests/wallets.py`. `wallets_through_faults.py` has the spammer at several nodes |
| `a_wallets_payment_crosses_the_network_and_an_altered_one_is_told_why_not`, `files_of_keys_are_read_whole_however_an_editor_has_saved_them`, and the cases `chain_dies_with_its_node`, `ledger_books_a_payment_that_was_signed_again_twice` and `two_ledgers_disagree_on_a_double_spend` | The wallet endorses with the sponsor's key, and asks no server | The same transactions, faults and checks. The list of payers that the second also saved no longer exists |
| `sponsor_accidents_void_no_grant`, before its first commit | It failed with 36 units used twice while the node saw no void. It had counted two equal drafts, which get the very same payment, as two uses. It now counts different payments | Only different payments are evidence. Its `--control`, a disk that lies, then showed that clocks were put back too far to meet the last run. They now land within it, and the control reuses 100,000 units |

## The unit tests of admission

They [had not been compiled](bugs/closed/T750-admissions-unit-tests-never-ran.md) since they were written. Three of thirteen failed when they first ran.

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| All | Each peer was 50 ms farther than the last. Now all are 50 ms away | Among 32, the path was 700 ms, for which a node bears 5.6 s of delay. So `a_surge_is_held_back_only_if…` and `the_flood_counts_as_slow…` saw no reaction in any case. Their cases and assertions are unchanged |
| `hearsay_that_began_under_a_light_flood_holds_back_no_rise` | The false reports began 1 s before the rise, and now 5 s | It is weaker than as written, which no release kept: a delay becomes usual after two periods of 2 s. Later hearsay does hold a rise back, and `hearsay_holds_a_surge_back_but_not_for_good` bounds that |

## With streams of submissions

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| `every_route_for_every_caller` | Its table gained `/v1/submissions`, with the scope `submit` | Only a route was added |
## Gaps are saved in place of debts

All are in `node/src/state`, but for the last.

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| Those in `tests.rs` that saved a `Debt` | They save a `SavedGap` with the same peer, stamps and counts | The same faults and assertions |
| `a_snapshot_is_kept_with_its_own_debt` | Removed with snapshots | `every_kind_of_gap_and_the_claim_are_read_as_they_were_saved` covers what is kept now |
| `many_debts_of_each…`, `debts_that_keep_changing…`, `debts_that_do_not_fit…` | Now `many_gaps…`, `gaps_that…` | They also demand every stamp, and the second every ID |
| `too_many_unsynced_debts…`, `those_that_do_not_fit_even_so…` | A doubt of all stamps took the place of the rest. Now one of their stamps does | Each stamp must still be in a gap that no peer ends |
| The three in `debt_versions.rs` | Removed with it | `a_merged_gap_ends_no_sooner…` and `a_wait_and_the_gap_of_a_namesake…` are their twins |
| `a_debt_is_read_as_it_was_written…`, of the protocol | Now in `tests/releases.rs`, as gaps | The same malformed lines, and files that the releases wrote |
| `absence::what_a_peer_had_shown_in_an_earlier_run_is_still_owed` | The record had the debt's line. Now a gap with its address and count | It now also demands the 503 after the second restart |

## Answers go by gaps

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| The unit tests of debts, the prover, snapshots, busy slices and `holdings/earlier`, the snapshot's wire vector, and its arms in `arbitrary_messages` | Removed with that code | `absence/tests.rs` covers what is kept now. `Inventory` and `Unlisted` have vectors and arms |
| `absence/tests.rs` | It drove the tracker in shadow. It now drives it with holders, lists and the cursor | The rule of 1,024 deliveries is gone, and so is its test |
| Stories that called `reread_gaps` or `restart_from_text` | The debts went through their text before a restart. The protocol has no text now | `node/src/state` tests that each kind of gap is read as it was saved |
| The two that called `plant_debt_line` | They plant a `SavedGap` with the same peer, stamps, and count or time | The same assertions |
| `debts::after_a_blackout` | Its premise was that Alice had a debt on record. Now it is that she was catching up with Carol | A peer that is merely behind leaves no gap, which is the point. The checks of the answers are unchanged |
| `but_her_parities_do_not_hide_a_payment_of_her_own_there`, now `a_busy_slice_does_not_hide…` | Its premise was that she had given parities. Now it is that she has answered a probe | The same payments must not be denied |
| Three in `deaths.rs`, `a_listener_that_was_merely_behind_leaves_no_gap`, and the oracle's `a_peer_that_has_gone_leaves_no_stamps_unproven_in_vain` | They were expected to fail, and must pass | Stricter. Three more are only renamed |
| The oracle's judge of the shadow (`GapMissing`, `GapNeedless`, `GAPS=1`) | Removed. Its seeds now run under the usual judge, with gaps in force | That judges the answers themselves |
## Gaps are shown

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| `the_dashboard_and_the_alerts_name_only_metrics_that_exist`, and `deploy/tests/check.py` | One of the nodes now has a gap, since only such a node has the series of `TidewireGap` | Each name must still have a sample |
| `status_tells_a_ready_node_from_one_that_is_not_and_from_none` | It asks for the old form with `--long` | It demands the same of the table too |

## A revocation beyond the limit

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| `a_node_with_no_room_for_a_void_gives_no_digest_of_its_period` | It demanded `accepted` for the 1,025th revocation, which was W705. Now it demands `busy` | The checks of digests are unchanged. |
## With the changes to the replay's lanes

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| Stories that call `set_uplink` on a node that had none | Its new messages overtook those that waited in a peer's downlink, so `a_backlog_comes_in_time_though_its_supplier_slows_to_a_trickle` saw an honest peer taken for a liar. Those that wait now go first, through the thin uplink | TCP keeps the order, and more bytes trickle. Faults, limits and seeds are unchanged. A second reader has checked it |

## The stream in the check of the OpenAPI document

`submit_stream` has joined the batches' entry in `schemathesis.toml`: an empty body is a valid stream, which that tool takes for a missing one. It had failed the route's first check for that.
The story of T404 was [held back](decisions/replay-timeline.md#held-back) with its fix, and has since landed.

## Second reading of the stream, the grants and admission

The second reader wrote none of these changes.

| Change | Verdict |
|---|---|
| [`submit_stream` in `schemathesis.toml`](#the-stream-in-the-check-of-the-openapi-document) | Right about the empty body, but it also ended the only check that the route refuses a wrong parameter. `a_wrong_parameter_is_refused_before_a_stream_begins` now demands that. The tool's bodies were never framed and its lines never read: `hooks.py` now frames them, and holds each line to the schema |
| [The envelope of version 2](#with-the-envelope-of-version-2) | As strict. Version 3 takes the same path that 2 did, and a node without an owner is tested to refuse 2 at each way in |
| [A revocation beyond the limit](#a-revocation-beyond-the-limit) | Stricter: the old form pinned a wrong answer, and the digests' checks stand |
| [The distance of admission's peers](#the-unit-tests-of-admission) | As strict: a shorter path means less patience, so more chances of a needless refusal |
| `hearsay_that_began_under_a_light_flood_holds_back_no_rise` | **Weaker.** With 1 s it ran and passed from `8c3a3db4` until the rewrite in `6bb3088f`, so the rewrite broke it unseen. Nor does `…but_not_for_good` bound the harm, since its liars pause every 15 s. The form with 1 s is back beside it, and one with steady liars. Both are expected to fail: [T920](bugs/open/T920-steady-hearsay-holds-a-surge-back.md) |

## With the mark

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| The unit tests of `crowd.rs` and `late_flood.rs` | They went with their modules. Those of `mark.rs` and `seats.rs` demand the same of their successors: a prompt peer is never held up, late ones take turns, a light flood is never late, and stragglers hold nothing up | The stories and simulations that guarded the crowd are unchanged |
| `children_that_set_out_late_in_a_slow_network_cost_few_exchanges` | It first checks that children were over 2.5 s late at p99. With the mark they took 2.48 s, where they had taken 2.84. So nodes now wait 90 ms for a processor, in place of 80, and children take 2.88 s | The network is slower, and every limit stands. It makes 410 exchanges, for a limit of 8,000 |
| `processors_that_carry_a_surge_get_over_a_shortage` | It was expected to fail, passed with a first form of the mark, and is expected to fail again | As before. It also fails with the last form and debts, **but gaps are worse there:** 6 to 11% `busy`, against 0.25% |
## With sparse samples

| Test | What it demanded, and demands now | Why that is as strict |
|---|---|---|
| `causes` in `absence/tests.rs` | Its clock stood still. It now goes on by 500 ms with each call, since a lacking ID is looked for only so often | Every assertion is the same |

## The set-up of the damaged folder

`import_of_a_damaged_folder` restarts its source if a kill has left a segment under two names, since removing one of those loses nothing. A second reader found every check unchanged.

## The runbook as it is written

`runbook_as_written` is outside CI, and had failed since the admin token came. Each fault was the case's own.

| It did | It does | Why that is as strict |
|---|---|---|
| It moved `/var/lib` into the machine's folder only behind a blank, `=` or a quote | Also behind `:-` | The command is still run as written |
| It gave `import` an invented token, which a node on loopback used to ignore | It gives the successor's own, as the runbook says | The same checks |
| It ran neither `forget gaps` nor `dead-letters`, and so ended without a verdict | It runs both, and demands that there is no dead letter | Stricter |

## More cases outside CI

| Case | Change | Why that is as strict |
|---|---|---|
| `adopt_by_a_reckoning_that_is_ahead` | Its seed accepts the two payments before the node starts. It used to race the node's first link, after which a disputed clock makes it `busy` | The node's history and every check are the same |
| `all_wait_for_a_peer_that_dials_elsewhere` | It is expected to fail | **It is not:** 0.2.1 passes, and the system got worse ([T648](bugs/open/T648-claimed-range-outlasts-a-restart.md)). The case is unchanged |
| `all_seats_stay_within_the_memory` | It is expected to fail | **It is not:** [T1063](bugs/closed/T1063-waiting-batches-take-more-memory.md). The case is unchanged, but a failure by another kind of request now passes for that |
| `import_fails_below_400_kbit` | It says `--clock-is-right` | The import takes 238 s on 0.2.1, and took 239 and 244. From 240 s on, the documented rule for a node without peers makes its status 1, though all has arrived. The line, the pool and the demand of status 0 are the same |

## Second reading of `questions.rs`

Its changes are entered with [the end of links to 0.1.1](decisions/dropping-0-1-1.md#tests). The deleted story and half-story had a peer that can no longer link. The four that were renamed keep their steps, limits and answers, and so are as strict about what is promised.
But they guard less code. With a full node that says no without forwarding, and no doubt of what has not crossed it, only `a_holder_without_circuits…` and the unchanged `a_full_peer_forwards_the_question…` failed. The other three pass by some further guard, which was not traced.

## Sparse samples (W601)

| Test | Change | Why |
|---|---|---|
| `too_many_to_list_leave_a_lasting_gap_unless_a_second_peer_had_confirmed_them` | Its two cases now have a peer that can stand in, and expect what they did. A third has none, and expects a lasting gap | It demanded that a backlog of 5,000 is denied once its samples have come, though its holder may have been lost with its whole side. That is W601 |
| Every story that restarts a node | The gaps and the claim must come back from the node's text as they were | Stricter. None passed through that text (T1060) |

## Tests that failed by chance

| Test | Change | Why that is as strict |
|---|---|---|
| `a_file_that_is_renamed_over_an_open_one_is_left_alone_and_the_segment_is_written_again` | The disk makes no new file between the rename and the first answer | Every assertion is the same. The store could [finish its repair before it answered](bugs/closed/T1041-test-races-the-repair-of-a-segment.md), and was then right to say yes |
| `a_gap_is_found_in_the_table_worked_round_and_ended_while_its_node_runs` | It waits for equal digests before it stops the node | Every assertion is the same, and none is tried again. A stop before that [could leave a second gap for 10 s](bugs/closed/T1043-test-of-a-gap-stops-its-node-too-soon.md), which the node rightly listed |

## The fix of T960 is out (W1000)

No line of either story's body has changed. `a_long_catch_up_waits_for_a_second_holder_that_comes_late` was expected to fail, and now has to pass. `a_common_start_ends_though_some_node_is_always_restarting` came with that fix, and is now expected to fail.

## Second reading of the last changes

No reader wrote what they read, and all was by reading.

| Change | Verdict |
|---|---|
| `too_many_to_list…`, and gaps through their text at each restart | As strict, and stricter |
| `a_listener_accepts_everything_within_15_s_of_a_thin_spell`, whose body became a function | The same steps, lines and limits. Two tests were added |
| The tests of T1041 and T1043 | As strict: only the set-up has changed |
| The two stories of T960 and W1000 | The same bodies. One that passed is now expected to fail, since its fix has gone |
| `nor_should_it_in_any_world_that_debts_got_right` | It is expected to fail, and does so while any one of its worlds is denied. So it will not notice a cure of some |
| `runbook_as_written`, `adopt_by_a_reckoning_that_is_ahead` and `import_fails_below_400_kbit` | Each keeps its fault, load and checks |

## The clients after 0.3.0

| Test | Change | Read by another |
|---|---|---|
| `a_gateway_that_fails_every_other_request_says_nothing_against_its_node` | Its scripted listing was an empty 200, which no node gives, and which is no longer taken for an empty pool (W1420). It now has a heartbeat | As strict |
| `bridge_reads_an_early_chain_again_link_by_link`, `one_stale_batch_stalls_submit_while_a_spare_is_down`, `chain_stays_at_a_somewhat_slower_node` | Unchanged, and no longer expected to fail | |

## All that was shown (W601, W1300 to W1303)

| Test | Change |
|---|---|
| `nor_should_it_in_any_world_that_debts_got_right` | It is no longer expected to fail |
| The 19 stories and one case that [T600](bugs/open/T600-gap-though-nothing-is-lost.md) lists under its first cause | The same bodies, now expected to fail. Each fails by a refusal |
| `a_differing_hash_alone_leaves_no_gap_once_the_peer_has_made_its_claim` | It asserted W601. Its successor demands a gap just where the hash is not matched |
| `too_many_to_list_leave_a_lasting_gap_unless…` | Its ground is gone. Its successor demands a gap until the fingerprint is matched, also after a second peer's confirmation |
| `a_peer_without_the_feature_leaves_a_gap_wherever_it_differed…` | Its set-up also gives the fingerprint |
| The case `names_of_one_range_hide_those_of_another` | As reported, it relied on W1301 for names without a gap. Its holder now comes back empty |

A second reader found those as strict, with one loss. Each story under T600 stops at its first refusal, so its later seeds and checks no longer run.

## Other changes after 0.3.0

| Test | Change | Read by another |
|---|---|---|
| The interrupted import in `stories/losses.rs` | Such an import now sends nothing that could end a gap | Weaker. The cases of W1256 cover it on real nodes |
| `a_repeat_waits_for_the_pledge_unless_some_run_has_written_it` | Gone with its rule. Every repeat is now pledged | The pledge's other tests are as strict |
| The pledge's search of faults | Its oracle takes a logged count for a counted loss, where the disk refuses even an overwrite | Not yet |
| The tests of the intake and the limiter | New internals, and one more line of set-up | As strict |
| `common_start_amid_restarts_never_ends` | A denial now exits with 2, so that the expected failure cannot hide it | The reader asked for that |
| `every_route_for_every_caller` | The proxy's own 404 is a refusal. Streams are still tried through the block without that line | As strict about rights. It now requires the block to refuse streams |
| The schema's check of a listing | It requires the last line's `end` | Stricter |
| `restart_forgets_a_void_that_was_being_searched_for` | It removes the file's second copy too | Not yet |
| `processors_that_carry_a_surge_should_get_over_a_shortage` | It passed, and now must. A shortage that is twice as deep is T160's expected failure | Not yet |
| `nor_do_outages_of_any_length_and_files_that_vanish_and_return` | It failed under load, in 0.3.0 too: 20 of 347 runs of seeds 13 and 42, with 80 at once on four cores. The first guess was an image taken while the roll was written, but the state lasted. A growing file was away at a start that missed nothing, and returned under the running store, so `verify` called it unlisted. The test now removes such a file and imports nothing from it, before it checks that all acknowledged transactions are held. Then 0 of 323 runs failed | Weaker. It removes a file that returns unlisted, where it should restart the store |
| `nor_if_it_has_been_linked_for_long` | It asked at one instant whether the node is whole. Beside a peer that never pulls, the node was not for 16 of 200 s before the fix of W1474, which moved one such episode to that instant. It now allows 25 of 200, wants all payments 100 s sooner, and forbids 404s for 100 s longer | Weaker. The strict form is the expected failure of T1867 |
| `only_one_stream_stalls` | Its proxy knew a stream only at a connection's start, and so missed TypeScript's, which Node.js opens on a used one. It now stalls those too | Stricter |
| `a_partition_behind_a_load_balancer_heals_although_each_side_has_filled_its_links` | Its set-up required all links to be filled after ten minutes, which is the balancer's luck, and failed once other random draws were made. The cut now goes on until they are, for an hour at most. The limit on the heal is the same | Weaker in its set-up. The earlier deadline is the expected failure of T1868 |
| `processors_that_carry_a_surge_should_get_over_a_shortage`, again | It had passed only by its seed: the same build failed on two of four ([T160](bugs/open/T160-surge-short-of-processor-time.md)). Seed 1 now fails too. It has three seeds, and is expected to fail as in 0.3.0 | Weaker |
| `a_stop_asks_about_a_late_receipt_too_and_waits_a_while_for_the_pledge_to_empty` | It requires the longer wait of W1865 while a question is open | It no longer checked the wait of 1 s without a question. That is back |
| `a_pool_that_has_vanished_is_in_doubt_until_a_replica_is_covered_or_the_operator_gives_it_up` | Its pool was moved aside, and now vanishes. It had the doubt end though 100 payments of that pool were not back, which is W2027. A new test has a pool aside, and forbids that | Weaker. It checked that the doubt about a pool that is aside outlasts a second start. The new test starts only once, and `renamed_pool_is_denied` only prints that answer. It now has that second start |
| `no_replica_vouches_for_a_whole_pool_until_the_last_that_it_had_is_back` | Its pool vanishes too, for the same reason. So the marker alone still decides. The four cases and the assertion are the same | As strict |
| `the_last_of_one_lost_pool_does_not_stand_for_another` | It has a new name, and its pools vanish. It now tries both orders of return, after a restart (W2020) | Stricter |
| `a_stop_asks_about_a_late_receipt_too_and_waits_a_while_for_the_pledge_to_empty` | It checks the shorter wait without an open question again | Stricter |
| `only_the_time_since_the_last_exchange_counts` | It says that no bytes are unread. A new test has the other case (T2079) | As strict |
| `a_common_start_ends_though_some_node_is_always_restarting`, `a_common_start_ends_though_one_node_is_starved` | They were expected to fail, and must now pass (T960, T1110) | Stricter |
| `and_it_should_stay_whole_once_it_has_all` | It is still expected to fail (T1867), now at any of four speeds of the line. It no longer tells whether the first speed shows the bug. `nor_if_it_has_been_linked_for_long` keeps that speed and its limit | As strict |
| `such_a_heal_should_take_thirty_seconds` | It is still expected to fail (T37), now with 0.115 or 0.09 of a core. With the first the heal takes about 30 s, so timing decides it. A late heal passed before too. No test requires a timely one at 0.115 | As strict |
| `reread_gaps`, in the stories | Each start also checks that the saved namers read back as they were (T1062) | Stricter |
| The examples of the wire format | They also have `Shown`, `Resting`, `Restate` and `Statement` | Stricter |
| The oracle's cured seeds | They also have 8800420, a backlog of large payments | Stricter |
| `react_to_check` in `arbitrary_messages`, and `react` in the hostile outsider's checks | A wildcard replaces the list of checks that get no answer. The earlier kinds are answered as before | Weaker. They answered every kind of question, and a new kind did not compile. The new `Restate` gets no answer, and neither builds a `Statement`. A defect in handling a false one would pass |
| `common_start_amid_restarts_never_ends` | It has left `OPEN`. A refusal now fails it, and a wrong answer still does | Stricter |
| `jitter_keeps_a_caught_up_node_unready`, `upgrade_beside_a_copy_of_the_pool_stops_404s` | They have left `OPEN`, with the same code (T296, T1862) | Stricter |
| `crowded_network_never_returns_from_a_power_cut` | It has left `OPEN`, with the same code (T1470). Only a comment of its scenario has changed | Stricter |
| `OPEN` in `audit/cases/run` | It has five more cases, all of them new. No case that had to pass has entered it | As strict |
| `QUICK` in `audit/cases/run` | It has ten more cases, and has lost none | Stricter |
| The stories of `resting.rs` | Since N2045 no node leaves one of its few seeds, so their listeners have 11 slots for 12 seeds. `a_dialler_that_has_no_other_listener_stays_or_gets_in` then failed, which is T2049. It keeps its 32 slots and its limit, and the other listeners now stay there | Weaker. The form in which they leave is an expected failure |
