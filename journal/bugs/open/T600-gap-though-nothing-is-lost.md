# T600: a departed peer can leave a gap though nothing is lost

- **Kind:** `not_ready` without need
- **Summary:** If a peer goes for good while either end is catching up, healthy nodes can refuse 404s and digests of its stamps until they expire. That takes over 1,100 payments a second, a late or thin line, an older peer, or a crash of the node itself. Their linked peers then refuse too.
- **State:** open. It is what [manifests](../../decisions/manifests.md) have left of [T33](../closed/T33-unproven-for-a-lifetime.md). They have won back 17 stories.
- **What you may still see:** The status names a gap whose peer never comes back, though all nodes hold the same. [The runbook](../../../docs/runbook.md) says how to end that.
- **How it showed:** In 24 of the oracle's 300 worlds from seed 41,000,000, which aim at it, and in 19 on 0.3.0. It is now 4.
- **Cause:** Since [W601](../closed/W601-holder-dies-before-it-has-told.md), each differing hash stays owed until the node finds which of its own payments the peer held. Without a manifest it guesses that from their order, which seldom works in a catch-up. There is none in these cases:

  - The last 30 s hold over 32,768 payments, or the peer has spent its budget on other links.
  - Either end is late, the peer's uplink is thin, or it is of 0.3.0 or earlier.
  - The peer was still linked when the node crashed, since only its hashes are saved.
  - The payments in which they differ are older than the peer's newest 32,768.

  Two stories fail by refusals that end by themselves: `a_peer_that_has_been_wiped_causes_no_refusal` while what it had announced comes from others, and
  `its_handover_ends_in_time…`, in which a starved node has saved the announcements and hashes of peers that are still linked.
- **To try:** At high rates, the order that a newcomer lacks is in the log of any peer that kept pace. It could ask one for the last that it admitted in a range, and check that guess against the hash itself. That costs nothing until a peer has gone.
- **Other causes:** Each of these leaves a range and no IDs, so only the peer's return ends it.

  | The peer | Story that is expected to fail |
  |---|---|
  | Was supplying its log, and all its samples had come | |
  | Had marked stamps, and died before their manifest had come | |
  | Had claimed a range, and the node was killed within half a second of covering it | `nor_should_it_be_if_that_comes_at_once` |
  | Is back, but cannot be told from a clone or from another listener behind a balancer | `and_should_settle_its_debt`, and two in `balanced_debts.rs` |

- **Also:** A listener that restarts in a heal recalls a wait of 30 s, over all stamps, for each peer that had yet to describe its pool. Among 24 real nodes, all refused 404s and digests meanwhile.
