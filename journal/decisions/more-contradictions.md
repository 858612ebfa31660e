# Thirteen more contradictions between the documents

**Status:** current.

A review of `16d6c9c3` found these. [As before](contradictions.md), the stronger promise stands, and what the product does not keep is an open bug.

| | The stronger promise | What another page said | Now |
|---|---|---|---|
| X13 | `/readyz` is 200 only once the node has caught up | It is 200 after 30 s of nothing; or 503 until expiry | The first is marked as [W187](../bugs/open/W187-ready-though-behind.md). The second was [H35](../bugs/closed/H35-claim-passes-for-a-delivery.md), and is fixed |
| X14 | After faults, all nodes give 404s and digests | That takes `forget`, or expiry | Broken: [T33](../bugs/closed/T33-unproven-for-a-lifetime.md). The runbook says that its steps work round a bug |
| X15 | `busy` ends in about 15 s, and every submission is answered | T12 allows 10 s; a stop left some unanswered | The 10 s are one scenario's stricter limit, and stay. The answer and the overloaded node's `busy` have daggers for [T185](../bugs/open/T185-untraced-under-load.md) |
| X16 | One honest link is enough, and peers cause no `busy` | Not if it is inbound or long; they can | Broken: [T9](../bugs/open/T9-other-broken-promises.md). Both pages said so already |
| X17 | A network upgrades node by node | Versions do not link; 0.1.0 needs a full stop | "Version" is the protocol's. 0.1.0 upgrades node by node through `c1710f9c`, which the changelog now gives first |
| X18 | The API only gains members and endpoints | The changelog lists breaks for clients | It holds: `/openapi.json` has every path, parameter and member of `4d7d72a`, `c1710f9c` and `16d6c9c3`. The breaks are refusals, waits and changes of libraries, as the changelog now says |
| X19 | No payment gets a second ID unawares | Wrap it anew once it is too old; an unbooked `expired` payment is never booked | The clients and the advice on `expired` were mended already. The guide now gives the clients' rule |
| X20 | A second node has the payment | A receipt proves no sync, and a peer can lie | [Peers now sync first](synced-before-said.md). Broken by liars: [W363](../bugs/open/W363-forged-receipt.md) |
| X21 | A move repeats seconds; silence is 2 to 2.7 s | Minutes; 2 to 3 s | The promises now say seconds too, beside what older differences add. `LEASE_MAX` is 2.7 s |
| X22 | A refuted clock means `busy` | Not if most outbound peers agree with it | Broken, and half are enough: [W337](../bugs/closed/W337-accepts-by-a-refuted-clock.md) |
| X23 | A restart cures a failed sync | The unit said to start afresh | The unit and the runbook agree, also on a moved folder |
| X24 | Faults cost only time, with any settings; a portable cursor is good at any node | Each node needs a `key-file`; cursors belong to one node | A `key-file` only works round T33. Each deployment file offers one, and none sets it: a cloned volume would share the key, and [settle the original's debts](who-settles-a-debt.md) with a wrong 404. The manifest's comment is corrected |
| X25 | A tenth of a core carries the peak, and a heal takes 30 s | With a fifth, 640 nodes did not heal | Broken: [T7](../bugs/open/T7-heal-short-of-processor-time.md), [T37](../bugs/open/T37-long-heal-collapses.md). The runbook's sizing says so |

The upgrade's step "full nodes first" also blocked, since a full node is never ready, and the runbook waits until it is. For such a node it now waits for a link.
With that, four real nodes of `16d6c9c3`, one of them full, were upgraded in turn, and the full one's peer then gave a 404 and a digest.
