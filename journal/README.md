# Journal

One entry for each decision that shaped Tidewire: the problem, what was tried, the numbers, and the wrong guesses.

**The first commit that did the job from start to finish is `ac8c8c6`.** Later work is measured against it. It delivered
7,000 tx/s to 120 processes at 13.0 B of overhead, and had most of the bugs told of below.

Figures in an entry are from the time of that decision, often single runs on a busy machine. The ones to quote are in
[docs/results.md](../docs/results.md).

| The protocol as it is | |
|---|---|
| [second-design](second-design.md) | Why the first design was replaced, by what, and what that has and has not gained |
| [windows](windows.md) | How much a peer may owe, and a queue that fed itself |
| [saying-busy](saying-busy.md) | One definition of lateness, and whose word shuts the door |
| [thin-uplinks](thin-uplinks.md) | Telling a thin line from a cut and from a siege |
| [siege](siege.md) | The attackers against the second design: a hidden gap, a starved budget, and forged receipts |

The entries below were written of the first design. Their findings led to the second, but many of their rules are gone.

| The first design | |
|---|---|
| [flood](flood.md) | Two feeds, how they are chosen, batches, and the settling delay |
| [gaps-in-the-flood](gaps-in-the-flood.md) | A network that grew node by node flooded only one way; and feeds that fall silent |
| [custody](custody.md) | A node that sat on what it had accepted |
| [stragglers](stragglers.md) | Children that set out late had a large network racing its own flood |
| [slow-nodes](slow-nodes.md) | A node that is itself the slow one, and two remedies that attackers could use |
| [push](push.md) | Bodies sent unannounced, in five ways: faster, and not adopted |
| [short-ids](short-ids.md) | From 32 bits to about 18 |
| [repair](repair.md) | Who decodes, who lists, and in what order leads are followed |
| [wrong-clocks](wrong-clocks.md) | Finding a miss when every probe differs |
| [trusting-the-clock](trusting-the-clock.md) | Letting peers and the folder refute a node's clock, without letting them set it |
| [healing](healing.md) | Noticing a partition, and meeting again after it |
| [discovery](discovery.md) | Passing addresses on, and what an attacker gains by it |
| [hostile-peers](hostile-peers.md) | Seventeen attackers, what they broke, one rule against most of them, and making the limits hold |
| [readiness](readiness.md) | When a node may say that it has caught up: whose probes count, how they are dated, and the last look |
| [wiped-nodes](wiped-nodes.md) | Nodes that had lost everything vouched for each other |
| [censorship](censorship.md) | A ground twin, and a claim that could be renewed for ever |
| [stuffed-slices](stuffed-slices.md) | A digest that can be added to, and the costs in the flood and the repair that hid behind it |
| [unasked-answers](unasked-answers.md) | A byte on the wire that became sixteen in memory |
| [overload](overload.md) | When to say `busy`: a vote, a door that reopens by degrees, and telling a thin uplink from a cut |
| [pinsketch](pinsketch.md) | Sketches twenty times as fast to build |

| The node | |
|---|---|
| [store-index](store-index.md), [store-recovery](store-recovery.md) | 50 million transactions in little memory, and through a loss of power |
| [store-failed-reads](store-failed-reads.md) | "Cannot read" is not "not held"; and noticing a segment that has vanished |
| [parents-after-damage](parents-after-damage.md) | Listing a lost parent ahead of its children again; and a scrub |
| [store-time-bomb](store-time-bomb.md) | A minute that an attacker has spread over every segment |
| [audit-of-durability](audit-of-durability.md) | The ways to lose data that an outsider found |
| [node-threads](node-threads.md), [node-encryption](node-encryption.md), [node-api](node-api.md) | The shell around the protocol |
| [retry-storms](retry-storms.md) | An API that evicted the clients that waited for it, and a refusal that shed no load |
| [clean-stop](clean-stop.md) | What a stopping node waits for, and what that proves against liars |
| [data-folder](data-folder.md) | A folder that records its network, and no longer holds a key |
| [pins-and-bans](pins-and-bans.md) | Keys that last only where they are pinned, and who may choose a node's peers |
| [reachability](reachability.md) | Asking to be dialled back, since a sound listener may wait long for its first caller |
| [live-page](live-page.md) | A page that needs no build and has no power, and a delivery time that costs 4 ns |
| [client](client.md) | When to wrap a payment anew, and how a follower first moved from node to node |
| [failover](failover.md) | A cursor that is good at any node, and what starting at a time would skip |
| [waiters](waiters.md) | Ten thousand payees on one node, and readers that starved submitters |
| [relayed](relayed.md) | What a payer can learn from a peer's receipt |
| [settings](settings.md), [operating](operating.md) | One declaration for each setting; and what trying the runbook showed |
| [log-formats](log-formats.md) | What had to change for libraries to write the log |
| [static-release](static-release.md) | musl's allocator cost a fifth more CPU; and why not static glibc |
| [bridge](bridge.md) | How bridges that cannot talk make one transaction of one payment |
| [validator](validator.md) | Where a network's own rule is applied, and what signatures cost |
| [spam](spam.md) | A limit for each payer on which all nodes agree: a sponsor counts, and nodes check its signature |
| [gossipsub](gossipsub.md) | Beside a real peer: fewer bytes and less CPU, but slower |
| [cpu](cpu.md) | Where the time goes |
| [scale](scale.md) | A full pool and ten times the peak, on real nodes |

| Testing | |
|---|---|
| [testnet-wires](testnet-wires.md), [testnet-checker](testnet-checker.md), [testnet-faults](testnet-faults.md) | Real processes, judged from outside |
| [audit-of-promises](audit-of-promises.md) | An outsider's recorder, what it found, and which tests had been eased |
| [fleet](fleet.md) | One verdict from many machines that never compare notes |
| [fleet-real-network](fleet-real-network.md) | A fleet with no proxy: the kernel counts and caps, and probes find out when the network was cut |
| [fuzzing](fuzzing.md) | Getting past checksums and handshakes, and what lay behind them |
| [html-report](html-report.md) | A page that may be forwarded without its author |
| [sweep](sweep.md) | Every scenario over many seeds, shrunk; and a simulator in which processors and paths can be slow |
| [simulator](simulator.md), [baselines](baselines.md), [bugs-found-by-search](bugs-found-by-search.md) | The same protocol in virtual time |
