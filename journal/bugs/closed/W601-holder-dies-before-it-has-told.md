# W601: a payment is denied if its holders die before they have told of it

- **State:** fixed. [A lost site's backlog](../../decisions/lost-sites.md) had been mended, but a differing hash alone left no gap, where 0.2.1 kept a debt.
- **Found by:** the search of losses, and later a case on real nodes.
- **How it showed:** In the search of `stories/losses.rs`. Its worlds from seed 3,000,000 lose a holder with five or ten of its peers. Of the first 2,000, gaps deny in 153 and debts (`94cdde53`) in 172, mostly since the holder had shown nothing. Debts get seven of the 153 right:

  | Seeds | Cause |
  |---|---|
  | 3001612 | The holder has over 1,024 in the stamps that differ, the node has all its samples, and other payments make up each count. That looks just like a peer which is merely behind |
  | 3001620 | The holder has restarted, and the lost were stamped ahead into the flood's slices at the link's start. No probe covers those, so its first samples leave them out |
  | 3000130 | A dialler goes within a tick of its first pull, with a backlog that is stamped ahead |
  | 3000148, 3001444 | A dialler with a capped upload falls silent, and its payments are denied within a second. By reading it is still a stranger, which need not answer. Not traced |
  | 3001389, 3001473 | A circuit, and a clock that is 10 minutes ahead of a lifetime of 70 s. Not traced |

- **By reading:** Samples also still decide on an old link, and where another linked peer has a backlog that is not the same one.
- **Not this bug:** In 600 worlds of wiped nodes that restart and pause beside a slow holder, debts deny in seven, and gaps in those and two more. In one of the two, the holder's link had ended before its greeting. In the other, the node is three links from a gap whose 30 s are over. [The promises](../../../docs/promises.md#what-ready-means) except both.
- **Cause:** A trial traced the seven to four causes. A hash was forgotten (3001473, 3001612). No probe had the flood's slices, and the flood brings nothing from before the link (3000130, 3001620).
  A capped dialler's other messages held back its first body, so it stayed a stranger (3000148, 3001444). A circuit counted only once it was pulled from (3001389).
- **Fix:** [Each differing fingerprint stays owed](../../decisions/all-that-was-shown.md) until it is covered, or some of the pool is found to have that very fingerprint. A link's first probe has the flood's slices. One batch on each dialled link passes the cap.
  A circuit's fingerprints count once they show a backlog through a chosen carrier.
- **Test:** `protocol: nor_should_it_in_any_world_that_debts_got_right`, and the case `hash_alone_of_a_lost_site_is_forgotten`.
- **Cost:** [T600](../open/T600-gap-though-nothing-is-lost.md) is much likelier.
- **Left:** A stranger's hash still counts for nothing, nor does that of a circuit without a backlog. A node that crashes within 3 s of a hash may not have saved it.
