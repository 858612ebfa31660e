# N17: without discovery, listeners behind one load balancer could stay two pairs for good

- **State:** fixed. A balancer that always gives a client the same listener leaves a node no way to find another, and so has no fix.
- **How it showed:** Four listeners had `--no-discovery`, and one load balancer for their only seed. In 1 of the 120 stories
  that attacked [N8](N8-seed-that-led-to-itself.md), it paired them off. In the test it does so on purpose, and 15 minutes
  later the payments had not crossed.
- **Cause:** An address gave one link, and was not dialled again while that lasted. Each node had a link to all that it was told
  of, so nothing showed it that there was more.
- **Fix:** A listener that lacks links dials such a seed again, and keeps what it finds beside the dialer's slots (`links/balancers.rs`).
  Once it has four links it goes on replacing the oldest, so a partition heals too. The same holds with discovery, if all advertise the balancer's address.
  If `--outbound` leaves no room for such a link, it takes the place of the one that the same seed gave earlier. Only a listener that others dial does that, and not while it is pulling there.
- **Test:** `pairs_that_a_load_balancer_has_made_meet_without_discovery`, and the nine after it. In 60 stories of four to eight listeners that start together,
  all had met within 8 s in 54, and within 33 s in the rest. A cut of ten minutes among twelve healed in 5 s.
- **Cost:** A listener without discovery that lacks links makes one handshake in vain every 5 minutes. Behind a balancer it makes one about every 30 s, and changes a link.
  Groups that the balancer makes at the start stay apart for 30 s or more.
  One whose seeds fill all its slots now pays the same. With `--outbound 1`, a change of link often parts a network until a later one joins it again ([T32](../open/T32-one-link-behind-a-balancer.md)). An attacker behind the balancer gets a new draw with each change, and loses what he had drawn.
- **Failed attempts:** Dialling at fixed times never joined the pairs: the balancer went round, and gave each node the same peer every time.
  Ending the one link now and then, to draw again, was not built. It would cut nodes off whose seed is one machine.
- **Attacked:** Two triangles behind two balancers met only after 302 s. Now every listener with fewer than four outbound links, that others dial, tries first after 30 s: `so_do_groups_in_which_each_has_two_links`.
  With `--outbound 2` they never met, and now do in about 90 s. In ten minutes of rotation under load, with seven settings of the limits, no node went over a limit, was unready or busy,
  and no payment took a second. A catch-up of eight minutes was no slower for it. Plain seeds, the node's own address among them, kept their links for half an hour wherever listeners had room.
- **Attacked again:** A link is changed only when another key answers at its seed. Ten pairs, lines, rings, stars and triangles of plain seeds, as many as slots, ran for half an hour each: also with no inbound slot to spare, after a cut,
  and after a seed had restarted with a new key just as it was dialled again. No link was dropped, no node unready, and no payment took 3 s: `so_do_such_seeds_if_they_fill_every_slot`.
  Behind two balancers with `--outbound 2`, three to ten listeners had no payment late and none unready in 16 such runs.
