# T600: a departed peer can leave a gap though nothing is lost

- **Kind:** `not_ready` without need
- **Summary:** If a peer goes for good while either end is catching up, in a link's first seconds, or beside one very busy timestamp, healthy nodes can refuse 404s and digests of its stamps until they expire. Their linked peers then refuse too.
- **State:** open. It is what [gaps](../../decisions/evidence.md) have left of [T33](../closed/T33-unproven-for-a-lifetime.md).
- **What you may still see:** The status names a gap whose peer never comes back, though all nodes hold the same. [The runbook](../../../docs/runbook.md) says how to end that.
- **How it showed:** In 6.5% of 1,750 of the oracle's worlds that aim at it, where debts left about 12%. The aim is 1%. Since W601 it is 23 of the 300 from seed 41,000,000, where 0.3.0 has 19. It was 3.2% before [the gap for a lost side](../../decisions/lost-sites.md).
- **Cause:** Since [W601](../closed/W601-holder-dies-before-it-has-told.md), each differing hash stays owed until the node finds which of its own payments the peer held. It guesses that from their order, which fails in these cases:

  | The peer | Stories that are expected to fail |
  |---|---|
  | Described its pool while the node was catching up, and late stamps came meanwhile | Seven in `bereaved.rs`, two in `unproven.rs`, and `a_listener_that_dies_as_it_supplies_a_heal_leaves_no_gap` |
  | Was itself behind | `a_listener_that_dies_as_it_catches_up_after_a_cut_seldom_leaves_a_gap`, `a_listener_that_was_merely_behind_leaves_no_gap` |
  | Had a capped upload, in a ring | The oracle's `a_capped_node_of_a_ring_dies` |
  | Fell silent just after each of many nodes had accepted a late stamp, on long paths | The case `silent_death_leaves_a_debt_for_a_lifetime`: 8 nodes refused, in one run on a crowded machine. Not traced |
  | Described a single slice with dozens in flight, which has no parity | `a_listener_that_dies_beside_a_busy_slice_leaves_nothing_unproven` |
  | Was imported while other payments came with the same stamps | `an_import_of_a_dead_peers_folder_proves_its_debt_and_one_of_an_older_copy_does_not` |
  | Lay beyond a circuit, as in [T1064](T1064-circuits-gap-outlasts-a-full-disk.md) | None. `once_many_faults_are_over_all_nodes_give_digests` passes, and fails on one of its first twelve seeds |
  | Was linked when the node crashed, and had shown [more hashes or announcements than there was room to save](../../decisions/cost-of-evidence.md) | |
  | Differed in a range in which the node holds over 131,072, and more than it did | |

  Three more stories fail by refusals that end by themselves: `a_peer_that_has_been_wiped_causes_no_refusal` while what it had announced comes from others, `one_that_falls_silent_amid_a_comparison…` until its link ends, and
  `its_handover_ends_in_time…`, in which a node has saved the hash of a peer that is still linked.
- **Built, and not yet in:** [Manifests](../../decisions/manifests.md) took the loss worlds that refuse from 24 to 4 of 300.
- **To try:** The order that a newcomer lacks is in the log of any peer that kept pace. It could ask one for the last that it admitted in a range, and check that guess against the hash itself. That needs a new message, and no trust.
- **Other causes:** Each of these leaves a range and no IDs, so only the peer's return ends it.

  | The peer | Story that is expected to fail |
  |---|---|
  | Was supplying its log, and all its samples had come | |
  | Had marked stamps whose IDs it had yet to send, or of which it held over 4,096 alone | `a_listener_that_dies_just_after_an_answer_in_a_heal_should_leave_no_gap` |
  | Had claimed a range, and the node was killed within half a second of covering it | `nor_should_it_be_if_that_comes_at_once` |
  | Is back, but cannot be told from a clone or from another listener behind a balancer | `and_should_settle_its_debt`, and two in `balanced_debts.rs` |

- **Also:** A listener that restarts in a heal recalls a wait of 30 s, over all stamps, for each peer that had yet to describe its pool. Among 24 real nodes, all refused 404s and digests meanwhile.
