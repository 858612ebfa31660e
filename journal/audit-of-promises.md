# An audit of the promises, and of the tests that check them

**The problem.** The test network's checker shares the node's client and its authors' assumptions. The
[first audit](audit-of-durability.md) had a recorder of its own, which was not kept, and since then discovery, the client,
the commands and the runbook have made new promises. Someone who had written none of the code [listed them](../docs/promises.md),
and rebuilt the recorder as [`audit/`](../audit/README.md).

All runs below are `audit/run` on the optimised dev build and a real disk, at idle priority on a machine of 32 cores with a
load of 45 to 150. They say nothing about speed.

## What was wrong with the first recorder

- It remembered what a follower had heard across a wiped folder, so a cursor that skipped the refill would have passed.
  A stream is now judged folder by folder.
- It noted syncs by inode number, which a real file system gives out again at once. The mark is now on the file.
- Its proxy shared Python's lock with the judging. In my first run a restarted node had one peer after 17 s, and five of
  eleven never refilled their links, which I took for a bug in the dialer. With the proxy in a process of its own, the same
  binary passed, and that node had its links in 0.3 s.

One check of mine was wrong too: it compared a node's digest with its listing while `submit` was still adding to it.
Those are now compared on such nodes only once the load has ended.

## What it found

- **`verify` called a sound folder damaged.** A segment's index and its directory are synced in turn. A loss of power
  between the two left a file that recovery mends without loss, and `verify` exited with 3. Calling every short index
  harmless would also excuse a file that had lost its last records, so the index's first block must prove where they end.
- **No OK was lost, and no answer was wrong**, in any run without a planted defect.
- **A 90 s partition healed in 3.6 to 4.8 s** in three runs, though the only seed was dead and each side had filled its links.
- **More than one answer in 1,000 was `busy`** in three trials, which the audit counts as broken. The bursts came in the
  same seconds in four unconnected networks, and where the reason was recorded it was the disk, which they shared with
  compilers. That is the node doing as it should. The limit stands.
- **The recorder is slow when starved.** `storm` ran out of its 235 s in all four whole runs, and `discovery` in two.
  Run alone, on `3d1c359`, `storm` took 183 s and broke nothing, with 94,475 OKs. So no whole run has yet ended with status 0.

Reading the changes to the driver's wait for a sync, the validator, the hash tree, the clock, the store and the client found
no bug. It did find limits that nothing stated, which the list of promises now has.

## Can it fail?

| Defect | Found as |
|---|---|
| A build that answers before its sync (one line of `driver/batches.rs`), `--trial commands` | 4 of 7,918 OKs lost |
| `--plant short-sync` | 654 of 4,478 OKs lost |
| `--plant slow-heal` | 7,608 of 46,432 deliveries late |
| `--plant skipped-line` | 3 of 40,012 lines missing |
| `--plant lost-addresses` | The node that only dials never found a peer |

The last went unnoticed at first, when it struck only listeners: their old peers dial them, and so introduce themselves.

## Were tests eased?

Every change to a test, a scenario or the checker from `26d6844` to `1d7bf38` was read, apart from tests that were only added.

- **`sim-discovery.toml` was.** It demands that no link is missing at the end. As that proved slow to come, its warm-up went
  from 14 s to 29, 69 and 109 s, and its rate from 20 to 2. So a pass shows that the links are found in the end, and no
  more. At 14 s, [50 of 64,000 were missing](discovery.md#the-last-links-are-slow-to-find) among 2,000 nodes.
  The cause has [since been found](discovery.md#the-book-was-stale), and the warm-up is 14 s again, and the rate 20.
- The three `fleet-*.toml` drain for 16 s, where it was 12 or 15. [No failure prompted that](fleet.md#mistakes), and their limits
  on delivery and healing are unchanged.
- The measurement in `lab/scale/src/short_ttl.rs` allows clocks an error of 5 s, where it was 1 s, so as to bear a stall.
  A transaction's life there is still 60 s.
- **links** is not judged when there are attackers. No earlier scenario has any.
- The checker's excuses for a stopped origin and for orphans of a wiped node were narrowed. Each now excuses only what it did
  before, or less. Four changes that undo a part of that each fail one or two of its tests.

## Again, after the last fixes

By someone else, who had written neither the code nor the audit. One run of `audit/run` with its defaults, on a release build of
`9bef0e1`, at normal priority. Three small simulations ran beside it at idle priority. **It broke no promise, and ended with status 0.**

| Trial | Took, s | OKs | `busy` | No answer | Other refusals | Delivery at p99, s | After a fault, s | Verdict |
|---|---|---|---|---|---|---|---|---|
| `storm` | 178 | 110,266 | 21 | 271 | 2 `missing_parents` | 0.2 | 2.0 | 36 kept, 1 exception |
| `expiry` | 123 | 38,168 | 0 | 124 | 24 `clock` | 0.2 | 3.6 | 30 kept |
| `full` | 94 | 5,136 | 1,289 | 2 | | 0.2 | 2.2 | 32 kept |
| `discovery` | 181 | 31,656 | 0 | 9 | | 1.7 | 3.9 | 35 kept |
| `commands` | 117 | 16,036, and 7,996 by `submit` | 6 | 52 | | 0.2 | 3.5 | 48 kept |
| `solo` | 65 | | | | | | | 15 kept, 2 exceptions |

In `commands`, 4 OKs went with a folder that the trial destroyed. The three exceptions are all in the list of promises: after
damage, 50 of 186,894 lines of a listing came before a parent; after damage, a node said OK without a grandparent; and a node with
no seed was ready with no peer. The planted defects were not run again.

### Were tests eased this time?

Read: the changes below, and every change to a test, a scenario or the checker from `1d7bf38` to `9bef0e1`. Nothing was rebuilt, so no
test in Rust was tried against a broken relay.

| Change | As strict? |
|---|---|
| `5224721`: a story forbids trades, where it had demanded that nothing count as repaired | Yes, for what it is meant to show. That count also takes in what a second announcer sends. Without trades or parents, only an announcement can bring a transaction, and the 600 ms are unchanged |
| `57cb002`: the audit's proxy has a process of its own | Yes. The same links are cut in the same way |
| `57cb002`: no digests are compared on a node that `submit` writes to | **No, it checks less**, though the old check was wrong. Five of the eight restarts in `commands` lose it, and with it the checks of a resumed cursor, a sample and the count. The cursor's could have been kept, by comparing only the start of the list. The other trials lose nothing, and compared digests 387 times in this run |
| `a06a6ef`, `d534483`: restarts in `storm` overlap | Yes: the same faults, checks and limits, with more at once. But it changes the timing of a trial that had run out of time, and the account above leaves it out |
| `8d6f4e7`: `--patience` | The default is the old 235 s, and this run used it |
| `6080cdd`: a clock error of 5 s in `short-ttl`, where it was 1 s | The same for the disk, which is what it measures: the lifetime, the load and the last comparison are unchanged. **Looser in one way**: a submission held up for 1 to 5 s used to end the run with `clock`, and no longer does. So it is no evidence against stalls |
| `9bef0e1`: `tenfold-stall.toml` pauses 6 nodes for 5 s, where it was 3 for 3 s, and loses `fresh_p99 = "3s"` | Yes. The fault is harder, and that limit was never applied, since **fresh** judges only partitions. But see below |
| `sim-discovery.toml` warms up for 14 s; `sim-hostile.toml` judges overhead, at five times the rate | Stricter |
| The `eclipse` example's full listeners name others unasked | It follows the protocol |
| `96b17f5`, and the tests of the address book and of a clogged uplink | Yes. Every assertion is kept |

The rest only add tests, or reword code.

`tenfold-stall.toml` says that the flood must come back while the load goes on, which is for 16 s after the pause. But it is held
only to the usual 30 s. With `tidewire-lab sim scenarios/tenfold-stall.toml --seed 1` it heals in 9.8 s, and an earlier build fails,
narrowly, with 31.2 s. A limit of 15 s would say what is meant. New transactions took 3.65 s at p99 during that heal, and 3.00 s in
the scenario's first form, which also passes. So the 3 s that were dropped are not a figure to rely on.

[The list of promises](../docs/promises.md) has all five of the brief's, and every test and scenario that it names exists. It lacked two
that are now added: `busy` within a second, and a catch-up while every place for backlogs is held. It also now says that a starved
node's `busy` comes before the usual order of refusals, and that the limits are not yet kept against every attack.

One change of code came after this run, `68662cc`, and was only read. It alters the backlog that a node reports. What decides readiness is the same.

**Then run once on `68662cc`** (release, defaults, normal priority), by someone who had written none of the code: **no promise broken, status 0**, 195 kept. OKs: `storm` 122,056, `expiry` 40,804,
`full` 5,353, `discovery` 38,320, `commands` 17,248 and 8,818 by `submit`. Those and `solo` kept every promise but for the same three exceptions, one in `storm` (60 of 208,569 lines
before a parent, after damage) and two in `solo`. OKs that went with a destroyed folder: 14 in `storm`, 20 in `expiry`, 2 in `commands`.

## Tests changed from `36ae465` to `efe1ccf`

Read by someone who had written none of them. Nothing was built or run. `audit/` is unchanged, and the one scenario that
changed, `sim-discovery.toml`, is harder. **Five changes let through something that they should not.**

| Change | Could a defect now pass? | What would close that |
|---|---|---|
| `a_node_is_not_ready_before_what_it_just_missed…` moved to `readiness.rs` | **Yes.** The newcomer had 15 s to be ready, and the shared helper gives it 60. No reason is given | The 15 s again |
| With `--gates`, a listener over its cap does not make a run overloaded | **Yes.** The old rule was wrong there, since counters include what is in buffers (101.4%). But now any excess passes, so a gate that leaks would too | A limit of 105% with gates |
| `healed` goes by where each log ended, not by a digest | **Yes**, though it is stricter about misdated transactions. The end is found by a listing that runs until it has caught up, so what a node admits during that counts as in time, however long it takes. The timed sample is not affected | Stop at the first line admitted after the time allowed |
| A listing after a restart is judged by its end | **Yes, on a starved machine.** The old rule was wrong: it demanded what had rightly expired. But a listing may take any time, and in `durability.toml` one of 25 s excuses every OK without a word. Under 2 s, and in the simulator, nothing has changed | No pass if a listing outlasts `ttl` |
| The stories of the slow announcer and of the one good feed (`efe1ccf`), both new | **Yes**, though the old forms passed without their fixes. The first now counts what is requested, and no longer that transactions come in time. The second allows 10 s where it allowed 8 | Keep the old assertion beside the new; 8 s |
| A digest that fits no list is no lie if the node has gained since | Hardly. A digest is no snapshot, so the old rule was wrong. Such a node is judged by its own list, up to the count that it gave, and breaks `complete` if what it gained later was owed | |
| A fleet that lost a machine's counts gives the costs of the rest | No. If costs are limited, it still cannot pass | |
| A fleet's nodes get 12 s to link, not 8, and buffers between machines are 256 kB, not 64 | Both are kinder. No limit is on either, and neither followed a failed verdict. Results from before and after are not quite comparable | |
| `a_batch_that_waits_for_a_parent_counts_against_memory…` | No. It had demanded that other submitters be starved, which was the defect. It still fails if a batch ceases to count among those that wait when its client goes | |
| The search leaves out `ready` | No. The simulator did not judge it at all before | |
| `standing.rs` expects no second loan; `never_announce` sends an empty mention; the attackers answer mentions by bitmap; late answers are tried on four seeds | No. They follow the protocol, or ask for more | |

The rest only add tests, or reword code. One of the new ones lacks its control: the defect of being ready too soon is planted in a
scenario with a longer fault, which the sound relay is never shown to pass.

### What was tightened

By someone who had written neither those tests nor this reading. All five are closed as the table says, and the control is added.

| Test | Now |
|---|---|
| The newcomer's readiness | Within 15 s again, and the 100 ms between two looks |
| A listener's cap with `--gates` | 105% |
| `healed` in a fleet | The log's end is its last line admitted in the time allowed |
| A listing after a restart | Fails the run if it takes as long as `ttl` |
| The slow announcer | Again, nothing made in a round's first 0.5 s may be missing at 1.2 s. The new assertions stay |
| The one good feed | A feed is replaced within 8 s |
| Ready too soon | The sound relay passes the same scenario |

The stories and the control passed at the first try. The three rules of the test network have no test of their own, and no run on real
processes was made with them for this entry.

The reading also led to changes of code, which were reasoned about and not measured:

- The protocol is version 2. A Request now counts Mentions too, so old and new nodes would have accused each other.
- A node that has once had a good feed goes on noticing a clogged uplink after that link is lost. In return, peers that answer late can
  make such a node `busy`, until a draw finds an honest one. No test shows either side of this.
- The seeker rests for 150 ms at most, where strangers' leads could make it 0.58 s.
- Each link keeps a total of its deferred names, which an empty announcement could have had added up for all links.
- Of a crowd that leaves parcels lying, the lowest in rank is closed first. None was or is closed while the node's own uplink is clogged.
- The second read of a trade stays unpaid, since honest heals could not afford it. [The threat model](../docs/threat-model.md#what-is-not-defended) has the sum.

## The run on `cb70f8b`

By someone who had written none of the code. One run of `audit/run`, unchanged and with its default limits, on a release build:
**no promise broken, status 0**, 196 kept. OKs: `storm` 125,016, `expiry` 42,052, `full` 5,319, `discovery` 37,797, `commands` 18,672 and
9,575 by `submit`. Delivery took at most 1.9 s at p99, and 5.0 s after a fault. The same three exceptions showed, one in `storm` (42 of 213,867
lines before a parent, after damage) and two in `solo`. OKs that went with a destroyed folder: 14 in `storm`, 12 in `expiry`, 8 in `commands`.
The planted defects were not run again. The audit saw only 20 returns to readiness, so it does not speak against the
[break of **ready** in `churn.toml`](../results/archive/real.md#the-other-faults) on the same build.

The changes to tests and judges from `607f10f` to `3be815a` were read, not run. Each is as strict as before, or stricter. `Checker::ready` now
reports a breach only if the first transaction lacking has a known acceptance. That is always so, since `missed` yields no others, so only
its message has changed. Every test and scenario that the list of promises names exists. The three rules of the test network that were
tightened above still have no test of their own, and nothing checks that a node which has lost its good feeds still notices a thin uplink.

Those three rules have since been given tests (`b9b5f74`). The one about a slow listing moved into the checker for that.

## The run on `200343f`

By someone who had written none of the code. One run of `audit/run`, unchanged and with its default limits, on a machine that was otherwise idle:
**no promise broken, status 0**, 196 kept. OKs: `storm` 121,684, `expiry` 41,828, `full` 5,335, `discovery` 36,106, `commands` 17,704 and
9,030 by `submit`. Delivery took at most 0.4 s at p99, and 6.1 s after a fault. The same three exceptions showed, one in `storm` (54 of 207,742
lines before a parent, after damage) and two in `solo`. OKs that went with a destroyed folder: 8 in `expiry`, 6 in `commands`.
The planted defects were not run again. No trial has more than 12 nodes, so this does not speak against [the failure among 10,028](../results/archive/real.md#ten-thousand-nodes-at-the-full-rate).

The changes to tests and judges from `7b1c108` to `200343f` were read. None is less strict.

| Change | As strict? |
|---|---|
| The rule about a listing as long as `ttl` moved into the checker | Yes. The bound and the verdict are the same, and the listing is now judged too. The tests that changed with it keep their values |
| `breaks_cap`, `end_at`, the packing of holdings, and three helpers of tests | Yes. They compute what they did. The old cases of a clogged uplink run with a round trip of zero, which gives the old grace |
| The settling delay among a few wrong clocks is 2.7 s, where it was 2.8 | Yes. It is still an equality, and follows from the new rule |
| `a_node_that_comes_back_is_ready_while_families_are_still_straggling_in`, whose draft failed with 33 s against a limit of 25, now counts from 10 s later | Yes, and the draft was wrong. `resume_slowly` lets nothing new reach the node for those 10 s, even after a restart. I ran the story with a prompt resumption instead, counting from that: 24 s, and 23 with a restart. So the draft's limit holds without the allowance, though narrowly |

The list's new account of `ready` states conditions that the old one had, and the verdict is unchanged. But it had lost the admission that runs have broken it, which is back.
Its 19 s now stand beside the 24 above, and it says that the promises of time and growth were not kept among 10,028 nodes. Every test that it names exists.

For that run's failure of **complete**, the load was made again from its seed and held against each machine's holdings. [The results](../results/archive/real.md#ten-thousand-nodes-at-the-full-rate) have what that showed.

## The run on `152db60`

By someone who had written none of the code. One run of `audit/run`, unchanged and with its default limits, on the profile-guided build and an idle machine:
**no promise broken, status 0**, 195 kept (`storm` had no refusal to judge). OKs: `storm` 131,821, `expiry` 42,408, `full` 5,306, `discovery` 41,755, `commands` 18,206 and
9,331 by `submit`. Delivery took at most 1.7 s at p99, and 3.3 s after a fault. The same three exceptions showed, one in `storm` (46 of 225,428
lines before a parent, after damage) and two in `solo`. OKs that went with a destroyed folder: 7 in `storm`, 8 in `expiry`, 8 in `commands`.
The planted defects were not run again.

The audit has no thin lines, so a copy whose proxy can cap them was run once for each of these, and not kept. One node in eight is struck for 30 to 40 s, and the load is about
1.1 MB/s. Every check held but that of `busy`, which was lifted. Those checks allow the struck node until 30 s after its fault, so the last column was not judged.

| The node | OKs in all | Relaunched | Spells swamped | From its OK to the last other node, p99 |
|---|---|---|---|---|
| Is killed three times, and takes clients before it has a peer | 43,828 | 636 | 0 | 2.7 s |
| Comes back from a kill with a downlink of 0.5 MB/s | 49,136 | 644 | 1 | 9.9 s |
| Has a downlink of 1.2 MB/s, which turned out to be enough | 51,220 | 0 | 0 | 0.3 s |
| Has one of 0.85 MB/s | 51,304 | 80 | 2 | 1.2 s |
| Has an uplink of 60 kB/s, two fifths of what its clients send | 48,116 | 2,902 | 1 | **31.2 s** |

### What the reading found

The changes from `d04bba8` to `723a555` were read, and these were then shown by stories that are not committed. None loses data or gives a wrong answer.

- **Peers that never answer can keep a node's submissions from its one honest peer.** They make its uplink *suspect*, and it then refuses to reconcile with its feeds, and with all but the
  first other peer to ask. With 8 to 32 links and 100 submissions a second, that took 57 to 73 s at p99, where `d04bba8` took about 6, and no client got `busy`. It lasted as long as the
  submissions did. It does not happen if the honest peer has been a good feed.
- **One inbound stranger can stage a swamp**, with two small transactions, since it can be its own fallback. A hostile feed then keeps the pace just by relaying, and so is neither late nor
  replaced. One that crept up to 4.3 s of delay gave a median age of 4.5 s, against 0.3 s without the stranger.
- **On a clogged uplink, custody can end for what was never sent.** The ration leaves a relaunch's body out, and the peer has no cause to cancel. With the repair kept out, 36 of 190 never reached a sound peer.

### Were tests eased?

No. The test of the ration now says that the uplink is clogged, which it had taken for granted, and keeps its assertions. The stories of readiness change a word. The simulator and the stories' network
behave as before unless a node is starved. No scenario or judge changed. The new test with tricklers allows 20 s, and so does not check the promise of 10.

| Taken out or broken | Caught? |
|---|---|
| Relaunching; heeding a Cancel; heeding a dead link; the 30 s; the answer to a Mention; the limit of eight; a content peer counts as a failure | Yes, each by one or more stories of custody |
| The swamp; a swamped node excuses everything | Yes, by the test with starved nodes and the one with tricklers |
| The limit of 32,768; that of 256; ending custody for a content peer; waiting for the parcel to leave | Not by the stories of custody |
| The choice of `152db60` over judging all by pace; giving up a stale request that another peer offers | Not by those two tests |
| All three changes for thin uplinks at once | By no test of the protocol or the simulator |

## The run on `2ea222c`

By someone who had written none of the code. One run of `audit/run`, unchanged and with its default limits, on the profile-guided build and an idle machine:
**no promise broken, status 0**, 195 kept (`storm` had no refusal to judge). OKs: `storm` 130,778, `expiry` 42,560, `full` 5,284, `discovery` 42,338, `commands` 18,586 and
9,522 by `submit`. Delivery took at most 0.3 s at p99, and 3.1 s after a fault. The same three exceptions showed, one in `storm` (42 of 223,817
lines before a parent, after damage) and two in `solo`. OKs that went with a destroyed folder: 14 in `storm`, 12 in `expiry`, 8 in `commands`.
The planted defects were not run again. The audit has no thin lines, starved nodes or attackers, so it says little about what has changed since `d04bba8`.

The swamp is [gone](slow-nodes.md#why-it-went), and no document promises it. Two attacks were tried again, by stories that are not committed:

| | `d04bba8` | `9419104` | `2ea222c` |
|---|---|---|---|
| Two feeds answer 3 to 3.7 s late and leave bodies out, after a swamp is staged: the worst p99 | 2.5 s | 17.2 s | 2.5 s |
| They answer 0.35 s late, and leave one body in twenty out | 3.1 s | 3.1 s | 3.1 s |
| Runs with a false `busy`, of 210 with one to six peers that never answer and a line that keeps stalling | 48 | | 51 |

So that `busy` is no new weakness, though the list of promises has only now admitted it. Two of the 51 had stalls 9 and 13 s apart, and the rest 4 to 7 s.

### Were tests eased since `9419104`?

**No promise of `d04bba8` is checked less strictly.** Every test of that commit keeps its assertions, and no scenario or judge has changed. The two tests of the swamp itself went with it.

One test is no longer as strict. `nodes_that_are_short_of_processor_time_fetch_little_twice` allowed 1 B of duplicates, and its runs now take 2.0 B. That was the swamp's gain, and was given up with it.
Nothing now bounds those duplicates. The test that replaced it looks at no verdict, so it would miss a child before its parent, or a loss in the warm-up. One of its four seeds breaks **delivery**, with 11.9 s.

| Put back or broken | Caught by |
|---|---|
| No repair; or no node is starved | `…fall_behind_and_lose_nothing`, either way |
| A swamp that excuses feeds for ever (`082d95d`) | The story of feeds that fall behind |
| A swamp that excuses everything (`cbc380b`) | The test with tricklers |
| The ration of partners on suspicion, and relaunches that the ration leaves out (`152db60`) | Both stories of the one honest peer, and that of custody on a clogged uplink |
| Not waiting for the parcel to leave; a limit of 32,769 | A story of custody each |
| Any link that clears acquits the uplink | `a_thin_uplink_is_found_though_its_links_take_turns` |
| A swamp that excuses each request for 4 s (`9419104`) | **Not by the story of feeds that fall behind.** Only the uncommitted one above showed it |

The list of promises lacked what a starved node can expect, and that a peer can end custody by lying. It now also says which build kept the 10 s among 10,000 nodes, and names two more runs that miss a limit.
Every test and scenario that it names exists.

## The run on `5b411fa`

By someone who had written none of the code. One run of `audit/run`, unchanged and with its default limits, on the profile-guided build and an idle machine:
**no promise broken, status 0**, 196 kept. OKs: `storm` 129,952, `expiry` 43,131, `full` 5,264, `discovery` 41,816, `commands` 18,232 and
9,325 by `submit`. Delivery took at most 0.4 s at p99, and 3.3 s after a fault. The same three exceptions showed, one in `storm` (38 of 221,828
lines before a parent, after damage) and two in `solo`. OKs that went with a destroyed folder: 7 in `storm`, 12 in `expiry`, 10 in `commands`.
The planted defects were not run again. The audit has no attackers, so it says little about the one change: 1.5 s more patience with outbound peers while catching up.

### Attackers can use that patience

**They break the 10 s with one honest link where `2ea222c` kept it.** The 1.5 s are for each request, so every hostile peer that is asked in turn can add them again. The sieges are `siege.toml` cut to
8 nodes, half of them listening, at 4,000 tx/s and a pace of 1, for 10 s after 10, with seeds 1 to 30. In the stories, which are not committed, all of a node's outbound peers but one relay well, and then send no more bodies.
The load is 20 tx/s, and p99 is over the 20 s after they turn. One inbound stranger keeps the node catching up, with 100 or 300 old transactions a second.

| Runs over 10 s at p99, and the worst | `2ea222c` | `5b411fa` |
|---|---|---|
| Siege by `withholding` | 1 of 30, 10.7 s | **6 of 30, 21.6 s** |
| Siege by `trickling` | 15 of 30; in two, p99 was never reached | 13 of 30, 22.4 s |
| 7 of 8 peers turn, with the stranger | 0 of 60, 6.1 s | **6 of 60, 19.8 s** |
| 15 of 16, with the stranger | 4 of 60, 16.3 s | **19 of 60, 17.8 s** |
| 31 of 32, with no stranger | 9 of 12; in two, p99 was over 30 s | The same |

With `INDULGENCE` at zero, and only the later outbidding left, the third and fourth rows are 0 and 5 of 60. **The first column is a finding too:** the list of promises admits only tricklers, and only 13 s.

Honest cases cost little. Feeds that are cut off or paused during a catch-up gave the same p99 on both commits, at most 1.4 s.
Two feeds that still talk but send no bodies gave 3.1 to 4.3 s, where they gave 1.6 to 1.7.

### Were tests eased since `2ea222c`?

No. The test of starved nodes now asks for every verdict but **delivery**, and without the repair it fails on **complete**. The new story fails if the patience is taken out, given to inbound peers, or given always.
No story notices if the later outbidding is taken out, or if backlogs get the patience too.

The change was taken back, so the node is again that of [the run before](#the-run-on-2ea222c). The first column is now in [the threat model](../docs/threat-model.md#what-is-not-defended).

## The run on `5e1ee0e`, with the second design of the protocol

By someone who had written none of the code, and who first added five trials: `wiped`, `retired`, `disks`, `clocks` and `overload`. Each fails on `b743d6d`.
One run of `audit/run` with its default limits, on the dev build: **no promise broken, status 0**, 363 kept, with 379,052 OKs and 8,875 more by `submit`.
Four OKs went with a destroyed folder. Two exceptions showed, both after damage: children listed before a parent, and an OK without a grandparent.
Delivery took 0.2 s or less at p99, **but 8.4 s in `discovery`**, and 10.3 s there after a fault. Four runs on earlier commits that day had 0.3 to 0.4 s.
Three more of that trial, made to look into it, had 0.3, 2.4 and 8.2 s. In the last, the delay was within one side, in the partition's first 10 s, which is how long a dead link
takes to notice. Whether that side, with three outbound links a node, was connected meanwhile is not known. The planted defects were not run again.

The new trials had found two ways to a wrong `ready`, and with it a 404 for what had been accepted. Both were fixed before this run.

- A node whose clock was hours behind was ready as soon as that was put right, lacking 2,598 of 3,716 (`a914b79`).
- Three wiped nodes were ready while the only holder could not read for 10 s, one lacking 31,160 of 36,392 (`b1c31c3`).
  **With 45 s, tried once on `107aaa9`, they still are**, since [a witness is believed for 30 s](../docs/promises.md#what-ready-means).

| Change to the audit since `b743d6d` | As strict? |
|---|---|
| `db02f98`: `busy` from a stopping node is counted apart | Nearly. Nothing bounded the stop but a wait of 20 s. The stop and the excuse now end after 7 s |
| `d90c543`: `partial=true`, and `not_ready` for the expired | No. Every listing and digest asked for a part, and a node whose readiness nobody polled was excused for ever. Both now end once it has been ready |
| `93cbfa7`: the key is no longer compared | That promise was withdrawn. Its successor, that cloned folders both keep their links, is now checked |

## Payees, a long doubt, the scrub and the operator

By someone who had written none of the code, and who added four trials: `payees`, `doubt`, `scrub` and `operator`. All runs were on the dev build and a busy machine.
The eleven older trials broke no promise on `a75c4fd`. Three more things were tried there once, by scripts that were not kept:

| | Result |
|---|---|
| `payees` with the example's rule, twelve followers by `key=`, and waiters for new keys | Nothing skipped, of 29,744 OKs |
| Two bridges and their nodes, killed or paused 13 times in 40 s | Of 21,244 payments, none was missing, came twice or lost a parent |
| Clients that connect anew for each try, and never back off | With 3,200 all were answered. With 9,600 the OKs stayed level and none was lost, but **3,726 requests had no answer in 15 s** and 212 were reset |

**It found one wrong answer.** Three wiped nodes denied nothing for the 50 s in which the only holder could not read. But when that holder was killed, they said 404 after 0.06 s, and went on
with that, a partial digest and `clock` for a repeat after it had come back. A doubt lasted only as long as the link to its cause.
A healthy holder that is killed in the middle of their catch-up does the same: they said 404 after 2.6 s, and for 6 s after its return.
Since `99054ae` the doubt outlives the link by 30 s, and neither case gives a wrong answer unless the holder stays away for longer. `doubt` now kills the holder too.

Two of the new trials failed as drafts, by their own fault. `scrub` took `not_ready` for an expired transaction as wrong while a running node mended, which the API allows. That is now excused from the damage
until at most 10 s after it is found. `payees` went on for so long after a wipe that it demanded two OKs which had gone with the folder, 20 ms after they were given. Its wipes now come last.

Two runs broke only the limit on `busy`: one of `scrub`, and a whole one on `644f359`, in four trials. Every such answer blamed the disk, which compilers shared. In the whole run most came in one second, in six unconnected networks.

### Were tests eased since `9624f89`?

| Change | As strict? |
|---|---|
| The audit has no exceptions, and excuses a child in a partial listing if the trial destroyed its parent | Stricter. That check could not fail before |
| The store's `drain` and `faults.rs` wait through a stream that is held up | Yes. They must still reach its end. They no longer notice a hold-up that passes |
| The store's torn end has a real old watermark, where it had an empty one | Yes. An empty one is now damage, and has a test of its own |
| The fleet's five tests pass `--emulate` | Yes. That was the default |
| `arbitrary_messages` | Yes. It sends three more things, and `Strain` half as often |
| A push without credit has five transactions, where it had one | **No**, by design: a newcomer has credit for four |
| Three stories turn pushes off: links that die after the requests, no news, and expiry on the way | The same of announcements, but **no longer of the default settings** |
| A submission must be unbroadcast after 40 ms, where it was 100 | Slightly less. The half second stands |
| The door's rate after reopening was to be 50 to 150% of the old one | **Gone** with that design. The new test bounds its share of the time |
| The tests of the throttle and the probation | **Gone** with them. `a_backlog_does_not_queue_ahead_of_the_flood` is unchanged |
| A peer cannot write a long line of the log | **Gone**, [on purpose](log-formats.md) |
| `sim-kestrel.toml` warms up for 6 s at 100 tx/s, and allows 1.5 s, not 4 | A tighter limit on an easier load: a cold start is no longer judged |
| `fleet-partition.toml` and `fleet-peak.toml` have families, and other times | Stricter |
| The checker's sets, and the real times of a cut | Yes. It does not time *distant* nodes, which only the new `sim-uneven.toml` has |

The five trials from `wiped` to `overload` were read again, and are sound. Two gaps are closed: a damaged node could say 404 for what it had accepted, and any status passed for a batch refused as a whole.

### The run on `99054ae`

One run of all fifteen trials, with the default limits, on the dev build: **one check broken, status 1.** No OK was lost but with a destroyed folder, and no answer was wrong.
The new `doubt` passes there, and breaks four checks on `644f359`. But in `storm`, two nodes that were ready refused a listing with `not_ready`. In rolling restarts a witness dies with claims that
other peers then meet, and the node stays in doubt for 30 s all the same.
