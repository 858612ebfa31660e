# Journal

[`decisions`](decisions) has one entry for each decision that shaped Tidewire, marked current or superseded. Each opens with the problem, the choice and the number that settled it, and goes on to
the other options, the failures and the wrong guesses. [The glossary](glossary.md) has its terms. A cost in B or µs is for each transaction at each node,
and a bare *p99* is of the time from a client's OK until the last node has the transaction.

This page lists [the current decisions](#current-decisions), then [the superseded ones](#superseded), and then [the bugs](#bugs).

Figures in an entry are from the time of that decision, often single runs on a busy machine. The ones to quote are in
[the README](../README.md#measured) and [docs/results.md](../docs/results.md). **The first commit that did the job from start to finish is `ac8c8c6`:** it delivered
7,000 tx/s to 120 processes at 13.0 B of overhead. The rules that decide whom to ask, and for how much, were later replaced. *The first design* is the code before that, and ends at `d40050c`.

## Ten to read first

1. [time-in-the-id](decisions/time-in-the-id.md): the idea that the rest follows from.
2. [baselines](decisions/baselines.md): what flooding and Erlay cost at their best.
3. [mesh](decisions/mesh.md): how a few links for each node reach the last of 60,000 nodes.
4. [short-ids](decisions/short-ids.md): how 20 bits are enough.
5. [reconcilers](decisions/reconcilers.md): PinSketch against rateless IBLTs and ranges, and where it loses.
6. [windows](decisions/windows.md): the one rule that replaced timeouts, at the centre of [the second design](decisions/second-design.md).
7. [replay](decisions/replay.md): how a backlog is fetched.
8. [the-mark](decisions/the-mark.md): why short processors collapsed the repair, and what holds that off.
9. [evidence](decisions/evidence.md): when a node may say 404 after a peer has gone.
10. [the-full-runs](decisions/the-full-runs.md) and [where-the-time-goes](decisions/where-the-time-goes.md): 20,000 real nodes beside the hardware's limits.

## Current decisions

| The protocol | |
|---|---|
| [time-in-the-id](decisions/time-in-the-id.md) | Why an ID begins with its time |
| [short-ids](decisions/short-ids.md), [salts](decisions/salts.md) | From 32 bits to 20, and who chooses each salt |
| [reconcilers](decisions/reconcilers.md), [pinsketch](decisions/pinsketch.md) | Which scheme reconciles a slice, and making it cheap |
| [estimating](decisions/estimating.md), [failed-decodes](decisions/failed-decodes.md) | How large a sketch to send, and what follows if it was too small |
| [one-walk](decisions/one-walk.md) | One comparison for each link, in which a difference counts only once it has outlived the flood |
| [second-design](decisions/second-design.md) | Why the first design was replaced |
| [wire-table](decisions/wire-table.md) | One table gives both the encoder and the decoder of each message |
| [layers](decisions/layers.md) | Folders that import only downwards, and what could not be removed |
| [mesh](decisions/mesh.md) | The flood at 60,000 nodes, its variants, and thin and distant listeners |
| [origins](decisions/origins.md) | What spies learn from the first hop, beside flooding and Erlay |
| [windows](decisions/windows.md) | How many requests may be open with one peer |
| [fair-rate](decisions/fair-rate.md), [overloaded-processors](decisions/overloaded-processors.md), [thin-uplinks](decisions/thin-uplinks.md), [busy](decisions/busy.md), [one-queue](decisions/one-queue.md) | When to refuse clients: for the network's sake, and for the node's own uplink |
| [circuits](decisions/circuits.md) | Linking round a full node, or through it |
| [ways-of-circuits](decisions/ways-of-circuits.md) | Knowing a circuit's far end again after a restart |
| [bursts](decisions/bursts.md) | Why a burst waits at its origin, and is not announced all at once |
| [replay](decisions/replay.md) | A backlog comes from a peer's log, and comparisons yield to it |
| [beyond-the-ceiling](decisions/beyond-the-ceiling.md) | A pair that is offered more than it carries, and why a surge gets so much in |
| [heavy-flood](decisions/heavy-flood.md) | 100,000 a second through a failure, and what bounds the rate |
| [backlog first](decisions/backlog-first.md) | Why nodes that restart together on a full machine took so long, and in which order they now catch up |
| [the mark](decisions/the-mark.md) | Why links compare only what the flood has finished, and few at a time |
| [common-restart](decisions/common-restart.md) | Why a crowded network does not come back from a power cut, and what each remedy gains |
| [slow-start](decisions/slow-start.md) | Opening links by degrees after a restart, a share for ticks, and what did not end the collapse |
| [catching-up](decisions/catching-up.md) | Comparing counts, and seldom, in a heal |
| [overtaking](decisions/overtaking.md) | When a pull gets a transaction before the flood does |
| [ablations](decisions/ablations.md) | What each rule buys, and the two that bought nothing |
| [siege](decisions/siege.md) | A node with one honest peer among 32 |
| [orphans](decisions/orphans.md) | Limiting the memory for orphans, so that no one link can fill it |
| [releasing-orphans](decisions/releasing-orphans.md) | Why each arrival pays for the release of orphans, so that payments with many parents heal |
| [stuffed-slices](decisions/stuffed-slices.md) | A million transactions in one slice |
| [unasked-answers](decisions/unasked-answers.md) | Unsolicited answers that took sixteen times their size in memory |
| [readiness](decisions/readiness.md), [wiped-nodes](decisions/wiped-nodes.md) | When a node may say that it has caught up |
| [who-settles-a-debt](decisions/who-settles-a-debt.md) | Why only the same key or place ends a gap |
| [common-start](decisions/common-start.md) | How a common start ends though some node is always restarting or starved |
| [one-cover](decisions/one-cover.md) | Readiness rebuilt on one proof, and why a heal or a slow peer no longer stops 404s |
| [fuel](decisions/fuel.md) | Why forwarded questions flooded heals and restarts, and what bounds them |
| [evidence](decisions/evidence.md) | What a departed peer leaves: claims, lists and samples, and why they replaced debts |
| [sparse-samples](decisions/sparse-samples.md) | What made gaps cheap enough for heals and overloads, change by change |
| [lost-sites](decisions/lost-sites.md) | A gap for the last peer of a side, and why a gap for each differing hash lost |
| [all-that-was-shown](decisions/all-that-was-shown.md) | Why announcements and differing hashes stay owed after all, and what that costs |
| [gaps-at-a-start](decisions/gaps-at-a-start.md) | What a stop saves of what is in flight, and why that no longer has peers refuse |
| [cost-of-evidence](decisions/cost-of-evidence.md) | What gaps cost for each link, in a calm network and after a common restart, and what has gone of that |
| [showing-gaps](decisions/showing-gaps.md) | Digests that leave out gaps and can be compared, saving gaps, and ending them on a running node |
| [covering-a-stopping-peer](decisions/covering-a-stopping-peer.md) | Why a clean stop under load left lasting debts |
| [spreading-doubt](decisions/spreading-doubt.md) | Why one unsure node stopped all others, and what `/readyz` says of a backlog |
| [asking-before-a-denial](decisions/asking-before-a-denial.md) | Why a 404 also takes the peers' "no", whom it waits for, and who forwards the question |
| [digests-and-names](decisions/digests-and-names.md) | How a digest is checked against peers under load, and why an ID that a peer has named outlives it |
| [trusting-the-clock](decisions/trusting-the-clock.md) | Peers may refute a node's clock, but not set it |
| [time-service](decisions/time-service.md) | The machine's time service and its boot clock are witnesses, and no quorum of peers has a node serve what it calls expired |
| [lost-peers](decisions/lost-peers.md) | A lost peer that is back always stays, if need be as one guest beside the slots |
| [clock-rules](decisions/clock-rules.md) | A life is measured only by a clock that somebody has witnessed, and a disputed time gets 503 |
| [hearsay](decisions/hearsay.md) | A peer that nobody has told the time is a poor witness, and a later word does not take back all earlier ones |
| [one-record](decisions/one-record.md) | One checksummed record in place of thirteen files |
| [discovery](decisions/discovery.md), [referrals](decisions/referrals.md), [partitions](decisions/partitions.md) | Finding peers, finding the last free slots, and finding peers again |

| The node | |
|---|---|
| [store-index](decisions/store-index.md), [store-recovery](decisions/store-recovery.md) | 50 million transactions in little memory, and through a loss of power |
| [log-reader](decisions/log-reader.md) | Listing the log for a replay without waiting for the disk, and what bounds a copy |
| [heal-tail](decisions/heal-tail.md) | Why the last nodes of a heal were last, and what still bounds it |
| [surge-250](decisions/surge-250.md) | What bounds 250,000 tx/s through an outage, and what each payment costs a node there |
| [heals-in-step](decisions/heals-in-step.md) | Why a node that finishes a heal early slows the others, and what still bounds a crowded heal |
| [replay-timeline](decisions/replay-timeline.md) | Where the time of a heal goes, node by node, and six changes that follow from it |
| [mending-a-full-pool](decisions/mending-a-full-pool.md) | Getting back what damage has taken, ahead of a backlog |
| [pledge](decisions/pledge.md) | A second witness of each OK, so that a vanished, rolled-back or damaged pool is never taken for whole |
| [losses-without-ids](decisions/losses-without-ids.md) | A loss without IDs stays in doubt until a slice's digest or an earlier peer proves that it is back |
| [false-letters](decisions/false-letters.md) | A letter needs a payment that may have had this node's OK, and a peer that may lack it |
| [cost-of-the-pledge](decisions/cost-of-the-pledge.md) | One sync serves all peers, beside the writer on a slow disk, and the pledge is written once for each OK |
| [letting-go](decisions/letting-go.md) | A payment leaves the pledge only once a peer has synced it, or its letter is synced |
| [dead-letters](decisions/dead-letters.md) | What becomes of a payment that expires with no sign that a peer has it |
| [large-pool](decisions/large-pool.md) | A pool of 170 million, and a warning before it fills |
| [store-failed-reads](decisions/store-failed-reads.md) | "Cannot read" is not "not held"; and noticing a segment that has vanished |
| [parents-after-damage](decisions/parents-after-damage.md) | Listing a lost parent ahead of its children again; and a scrub |
| [only-the-node-writes](decisions/only-the-node-writes.md) | Why the store stopped taking in files that are copied into its folder, and how they are kept off its own |
| [import](decisions/import.md) | Restoring and retiring by a command: what it sends, in what order, and what its exit status rests on |
| [leave-to-remove](decisions/leave-to-remove.md) | What an import must have read before a folder may go, and which import ends a gap |
| [trying-the-last-fixes](decisions/trying-the-last-fixes.md) | What a user found in imports, upgrades, the rules of time and the clients |
| [store-time-bomb](decisions/store-time-bomb.md) | An attack that makes every look-up read every file of the store |
| [audit-of-durability](decisions/audit-of-durability.md) | Never delete data because of a fault that may be temporary |
| [fair-busy](decisions/fair-busy.md) | Which customers are told `busy` first, and how soon it ends |
| [customers](decisions/customers.md) | Tokens, limits and fair turns for many clients of one node |
| [gateway-threads](decisions/gateway-threads.md) | 100,000 single submissions a second, with no more threads at an ordinary node |
| [one-sync](decisions/one-sync.md) | An OK after one sync, in prepared space, and a quick receipt |
| [edge-measured](decisions/edge-measured.md) | What a gateway, a ledger and a customer get, and what bounds it |
| [speed-of-the-clients](decisions/speed-of-the-clients.md) | What a payment costs the commands and the packages |
| [signatures-in-a-heal](decisions/signatures-in-a-heal.md) | Validating a backlog on every core |
| [node-threads](decisions/node-threads.md), [node-encryption](decisions/node-encryption.md), [node-api](decisions/node-api.md) | Threads, encryption of links, and the API's memory |
| [api-refusals](decisions/api-refusals.md) | Three cases in which the API refuses rather than mislead |
| [prompt-receipts](decisions/prompt-receipts.md) | Why receipts for large batches took seconds |
| [a-quarter-of-a-million](decisions/a-quarter-of-a-million.md) | What bounds the rate through an outage: the harness, the room for a failover, and one thread |
| [hot-chains](decisions/hot-chains.md) | A chain of single submissions that never recovered from a late parent |
| [streams-of-submissions](decisions/streams-of-submissions.md) | A streamed request against HTTP/2, and 100,000 a second on one connection |
| [gateway-path](decisions/gateway-path.md) | What a submission costs at each stage, beside 0.2.1 and Redis |
| [api-cost](decisions/api-cost.md) | What each route costs, and what a node pays for waking its API |
| [memory-for-clients](decisions/memory-for-clients.md) | Borrowing memory for clients before it is taken, and sharing a large payment among its readers |
| [streams-behind-nginx](decisions/streams-behind-nginx.md) | Why nginx gets no streams, and how installations that exist are served |
| [retry-storms](decisions/retry-storms.md) | An API that evicted the clients that waited for it, and a refusal that shed no load |
| [clean-stop](decisions/clean-stop.md), [a-stop-claims-nothing](decisions/a-stop-claims-nothing.md) | How a stopping node hands over, and why it no longer says that its pool may be removed |
| [changing-keys](decisions/changing-keys.md) | Changing the keys of a link, and the secrets of the hash tables |
| [data-folder](decisions/data-folder.md) | A folder that records its network, and no longer holds a key |
| [pins-and-bans](decisions/pins-and-bans.md) | Keys that last only where they are pinned, and who may choose a node's peers |
| [own-admin-token](decisions/own-admin-token.md) | How commands find the token that a node has made, and send it to no other server |
| [reachability](decisions/reachability.md) | Asking to be dialled back, since a sound listener may wait long for its first caller |
| [live-page](decisions/live-page.md) | A read-only status page on every node, and measuring delivery time for 4 ns |
| [client](decisions/client.md) | When to stamp a payment anew, and how a follower first moved from node to node |
| [counting-copies](decisions/counting-copies.md) | Telling two nodes from one behind balancers, through restarts and among clones |
| [packages](decisions/packages.md) | Why the Python and TypeScript clients never wrap a payment anew |
| [submit-in-batches](decisions/submit-in-batches.md) | One batch at a time in place of lanes, and sending a chain again |
| [stale-lines](decisions/stale-lines.md) | When a line that is too old stops holding up the rest of `submit`'s input |
| [failover](decisions/failover.md) | A cursor that is good at any node, and what starting at a time would skip |
| [shared-feed](decisions/shared-feed.md) | Shards, sets of keys, and a binary form that is read at twice Redis's rate |
| [lookups](decisions/lookups.md) | A thousand IDs a request, and turns at the questions to peers |
| [delivery-times](decisions/delivery-times.md) | Judging a stamp by its company, and tracing a payment by runs of positions |
| [waiters](decisions/waiters.md) | Ten thousand payees on one node, and readers that starved submitters |
| [relayed](decisions/relayed.md) | What a payer can learn from a peer's receipt |
| [settings](decisions/settings.md), [operating](decisions/operating.md) | One declaration for each setting; and what trying the runbook showed |
| [log-formats](decisions/log-formats.md) | What had to change for libraries to write the log |
| [static-release](decisions/static-release.md) | musl's allocator cost a fifth more CPU; and why not static glibc |
| [bridge](decisions/bridge.md), [bridge-without-a-clock](decisions/bridge-without-a-clock.md) | How bridges that cannot talk make one transaction of one payment, and why the stamp no longer moves |
| [validator](decisions/validator.md) | Where a network's own rule is applied, and what signatures cost |
| [spam](decisions/spam.md) | A limit for each payer on which all nodes agree: a sponsor counts, and nodes check its signature |
| [grants](decisions/grants.md) | Adding and revoking sponsors while a network runs: the formats, and a book that no accident makes reuse a voucher |
| [voids](decisions/voids.md) | How a node puts a void in force without a stall, and what the search of thefts found |
| [keeping-evidence](decisions/keeping-evidence.md) | Voids that have no room, or have lapsed by a wrong clock |
| [opening-a-book](decisions/opening-a-book.md) | Which node a sponsor believes at its start, and when it is ready |
| [sponsor](decisions/sponsor.md) | The owner's commands, a sponsor that two clocks and the feed keep from voiding itself, and the wallets' speed |
| [signatures](decisions/signatures.md) | Checking a payment in 15 µs, in eight lanes: the roofline, three libraries, and the price |
| [gossipsub](decisions/gossipsub.md) | Beside libp2p's GossipSub: fewer bytes and less CPU, but slower |
| [cpu](decisions/cpu.md) | Where the time goes, and which savings are worth their price |
| [allocator](decisions/allocator.md), [profiled-builds](decisions/profiled-builds.md) | What other allocators did not gain, and what the compiler did |
| [own-code-measured](decisions/own-code-measured.md) | What the free lists and our own SHA-256 each save by themselves |
| [cost-before-the-first-payment](decisions/cost-before-the-first-payment.md) | What a lightly loaded node spends its time on, and what each saving would cost |
| [flat-profile](decisions/flat-profile.md), [cache-misses](decisions/cache-misses.md) | Many small cuts in CPU, and an aim that was missed |
| [cheaper-nodes](decisions/cheaper-nodes.md) | The heal and a calm node beside 0.3.0, and what stands in the way of each aim |
| [what-a-link-costs](decisions/what-a-link-costs.md) | Wake-ups, packets and ticks in a calm network, and what each longer wait would save |
| [lanes](decisions/lanes.md) | BBR, and more than one connection for a link |
| [narrow-paths](decisions/narrow-paths.md) | Finding that a path drops large packets |
| [cold-caches](decisions/cold-caches.md) | Batches into the store, huge pages and fewer look-ups: a quarter less CPU, and why not more |
| [scale](decisions/scale.md) | A full pool and ten times the peak, on real nodes |

| One rule for a family of bugs | |
|---|---|
| [every-peers-no](decisions/every-peers-no.md), [when-evidence-ends](decisions/when-evidence-ends.md) | What an absence takes, and what that costs in refusals |
| [which-doubts-bind](decisions/which-doubts-bind.md) | Which of a node's doubts stop its peers' answers |
| [import-by-balance](decisions/import-by-balance.md), [own-files](decisions/own-files.md) | When an import has succeeded, and which files are damage |
| [synced-before-said](decisions/synced-before-said.md) | A peer syncs before it says what a payer relies on |
| [six-rules-for-clients](decisions/six-rules-for-clients.md), [equal-bytes-from-two-clients](decisions/equal-bytes-from-two-clients.md) | What all three clients do |
| [pacing-by-pulls](decisions/pacing-by-pulls.md) | `busy` for what leaves by pulls, along circuits and links |
| [bridging-old-payments](decisions/bridging-old-payments.md) | How bridges agree, whenever each reads a payment |

| Testing | |
|---|---|
| [testnet-wires](decisions/testnet-wires.md), [testnet-checker](decisions/testnet-checker.md), [testnet-faults](decisions/testnet-faults.md) | Real processes, judged from outside |
| [audit-of-promises](decisions/audit-of-promises.md) | An outsider's recorder, and what it found |
| [searching-for-losses](decisions/searching-for-losses.md) | The same losses, played on debts and on gaps |
| [changed-tests](changed-tests.md) | Which tests had been eased, and the attacks that reviewers wrote |
| [contradictions](decisions/contradictions.md), [more-contradictions](decisions/more-contradictions.md) | Where the documents contradicted each other, and how each was settled |
| [short-manual](decisions/short-manual.md) | What the manual lost when it was cut by half, and where that went |
| [cost-of-the-fixes](decisions/cost-of-the-fixes.md) | What the fixes after 0.1.0 and after `16d6c9c3` cost together |
| [measuring-cpu](decisions/measuring-cpu.md) | Why two builds must run at the same time |
| [fleet](decisions/fleet.md), [fleet-runs](decisions/fleet-runs.md) | One verdict from many machines, and how many nodes each can carry |
| [a-thousand-on-one-machine](decisions/a-thousand-on-one-machine.md) | One command for 1,000 nodes, and how 2,000 collapse |
| [full-size](decisions/full-size.md) | Three questions that only 250 machines can answer |
| [where-the-time-goes](decisions/where-the-time-goes.md) | The phases of a run at full size beside their limits, and who is last |
| [the-full-runs](decisions/the-full-runs.md) | The rehearsals and full runs of 0.3.0, and why none passes |
| [predictions](decisions/predictions.md) | What the simulator predicts at full size |
| [figures-of-0-3-0](decisions/figures-of-0-3-0.md) | 0.3.0 beside 0.2.1, the first version, flooding and GossipSub; and the simulator beside a real run |
| [final-comparison](decisions/final-comparison.md) | 0.2.0 beside its two baselines |
| [ten-thousand](decisions/ten-thousand.md) | 10,000 real nodes at the peak, a heal that took too long, and how one machine sets every figure |
| [fleet-real-network](decisions/fleet-real-network.md) | A fleet with no proxy: the kernel counts and caps, and probes find out when the network was cut |
| [fuzzing](decisions/fuzzing.md) | Getting past checksums and handshakes, and what lay behind them |
| [html-report](decisions/html-report.md) | A run's report as one HTML file, for a reader who did not make the run |
| [sweep](decisions/sweep.md) | Every scenario over many seeds, shrunk; and a simulator in which processors and paths can be slow |
| [simulator](decisions/simulator.md), [baselines](decisions/baselines.md), [bugs-found-by-search](decisions/bugs-found-by-search.md) | The same protocol in virtual time |

## Superseded

These pages describe designs that are gone in whole or in part, or that never went in.

| Page | Subject | Replaced by |
|---|---|---|
| [saying-busy](decisions/saying-busy.md) | Refusing clients for the network's sake | [fair-rate](decisions/fair-rate.md) |
| [arrears](decisions/arrears.md) | Noticing a thin uplink | [one-queue](decisions/one-queue.md) |
| [one-record-for-each-peer](decisions/one-record-for-each-peer.md) | What readiness keeps of a peer | In part, [every-difference](decisions/every-difference.md) |
| [where-a-node-runs](decisions/where-a-node-runs.md) | Recognising a peer that is back | [who-settles-a-debt](decisions/who-settles-a-debt.md) |
| [full-node-as-carrier](decisions/full-node-as-carrier.md) | Whether a full node could only carry its peers' repair | [circuits](decisions/circuits.md) |
| [crowds](decisions/crowds.md) | Why 32 links collapsed a crowded network, and why a late node compares on few | [the-mark](decisions/the-mark.md) |
| [late-flood](decisions/late-flood.md) | Why a surge collapsed, and why the repair keeps behind a late flood | In part, [the-mark](decisions/the-mark.md) |
| [stream](decisions/stream.md) | How 0.2.1 pulled a backlog | [replay](decisions/replay.md) |
| [suppliers](decisions/suppliers.md) | How much of a backlog a comparison lists, and with which peer | In part, [replay](decisions/replay.md) |
| [yielding](decisions/yielding.md) | Keeping a catch-up from crowding out the flood | [replay](decisions/replay.md) |
| [one-thing-at-a-time](decisions/one-thing-at-a-time.md) | What a node that is short of processor time leaves undone in a heal | In part, [replay](decisions/replay.md) |
| [crowded-heals](decisions/crowded-heals.md) | On crowded processors, a heal's time goes to the backlog | In part, [replay](decisions/replay.md) |
| [chains-in-a-heal](decisions/chains-in-a-heal.md) | In a heal with chains, the backlog gets the line and orphans are kept | In part, [replay](decisions/replay.md) |
| [every-difference](decisions/every-difference.md) | One list of what each peer has shown, the rules that it made needless, and those that it did not | In part, [evidence](decisions/evidence.md) |
| [snapshots](decisions/snapshots.md) | How 0.2.1 proved that it held all that a dead peer did | [evidence](decisions/evidence.md) |
| [holding-back-gaps](decisions/holding-back-gaps.md), [evidence-in-shadow](decisions/evidence-in-shadow.md) | Why the first switch was taken out, and the plan before it | [sparse-samples](decisions/sparse-samples.md) |
| [deaths-in-a-heal](decisions/deaths-in-a-heal.md) | At which moments a death leaves one, and what was tried against that | In part, [evidence](decisions/evidence.md) |
| [catching-up-sooner](decisions/catching-up-sooner.md) | Where a catch-up's time goes, and what readiness cannot do without | [one-cover](decisions/one-cover.md) |
| [small-files](decisions/small-files.md) | One sealed record of the time, bans that count down, and what a disk that cannot overwrite still allows | In part, [one-record](decisions/one-record.md) |
| [one-page-of-results](decisions/one-page-of-results.md) | Why a script wrote the results of 0.1.0 | A short page |
| [one-budget](decisions/one-budget.md) | One budget for notices, comparisons and pulls, and why it was taken back | Not adopted |
| [onset](decisions/onset.md) | Holding clients to their share of the flood in the first seconds of a surge | Held back |

| Code that is gone | Its lesson |
|---|---|
| [resting](decisions/resting.md) | A slow node stops being needed: it answers `busy`, and proves that its peers hold all that it does |
| [manifests](decisions/manifests.md) | Short IDs beside an answer that differs won 17 stories back, and are not in yet |
| [inrush](decisions/inrush.md) | A listener tells a surge by its first hops, before any peer lags |
| [slow-nodes](decisions/slow-nodes.md) | What a node learns of its own slowness from peers, they can fake |
| [hostile-peers](decisions/hostile-peers.md) | Write the attackers first. A score needs a rule for each way of gaming it |
| [censorship](decisions/censorship.md) | No wait may be one that an attacker can renew |
| [overload](decisions/overload.md) | A cut, a thin uplink and an attacker all look like lateness |
| [custody](decisions/custody.md) | Do not infer delivery. Acknowledge it |
| [flood](decisions/flood.md), [push](decisions/push.md) | Two upstream peers are enough; and a tree that pushes bodies is fast, but fragile |
| [gaps-in-the-flood](decisions/gaps-in-the-flood.md) | One-way subscriptions fail in a network that grew node by node |
| [wrong-clocks](decisions/wrong-clocks.md), [stragglers](decisions/stragglers.md) | No waiting time makes a slice final |
| [healing](decisions/healing.md) | Work that grows with a backlog feeds on itself |
| [repair](decisions/repair.md) | Which end decodes, and which lists |
| [refusing-old-peers](decisions/refusing-old-peers.md) | A fallback for a peer that lacks a message cannot be as right as the message |
| [dropping-0-1-1](decisions/dropping-0-1-1.md) | Requiring questions and checks of every peer, and what that removed |

## Bugs

About a thousand bugs have a file. Each file says how the bug showed, its cause, its fix and its test. [`bugs/open`](bugs/open) has the [known issues](../README.md#known-issues), and [`bugs/closed`](bugs/closed) the rest. [Another page](undefended.md) has the attacks that are not defended. [Testing](testing.md) has what each round of tests found, and which fixes have been attacked. [`audit/cases`](../audit/README.md#the-cases) has those that were shown with real processes.

[The fixes after `16d6c9c3`](decisions/cost-of-the-fixes.md#from-16d6c9c3-to-e9b15519) cost 3 to 9% of memory, 15 to 29% of the p99 amid faults, and no overhead or processor time that three runs can show. Their real price is [refused digests and 404s](bugs/closed/T33-unproven-for-a-lifetime.md#what-deaths-still-leave).
Those after 0.1.0 had cost up to a sixth more processor time, and nearly half more in a run with a heal.

[The fixes after 0.3.0](checking-the-fixes-after-0-3-0.md) were tested by others, who found 29 more.

Most bugs belong to a family, whose page says what it taught and which design ended it: [denials](families/denials.md), [all-clear](families/all-clear.md), [copied-files](families/copied-files.md), [clocks](families/clocks.md), [disks](families/disks.md), [heals](families/heals.md), [busy](families/busy.md), [full-nodes](families/full-nodes.md), [strangers](families/strangers.md), [clients](families/clients.md), [old-releases](families/old-releases.md), [bridges](families/bridges.md).

| A name begins with | The bug |
|---|---|
| L | A payment is lost, or confirmed falsely |
| W | A wrong answer |
| N | A payment does not arrive |
| H | A crash, a hang or a hole |
| T | Late, needlessly `busy`, or too many bytes |
