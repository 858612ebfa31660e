# W1300: a burst that a peer had announced was denied once that peer died

- **State:** fixed. Release 0.2.1 answered 503.
- **Found by:** a test of the core.
- **How it showed:** A node behind 1 Mbit/s accepts 200 payments of 8 kB, delivers 62 in 4.5 s, and is killed. Its peer had asked for 82 more. It kept no gap, gave a digest, and called the other 138 absent for good.
- **Cause:** [W177](W177-burst-of-a-holder-that-dies.md) had made announced submissions count, but only for a peer that had never made a claim. Each makes an empty one at the start of a link. The claim that named the burst waited in the link's queue, behind all requested bodies.
- **Fix:** [Every announcement stays owed](../../decisions/all-that-was-shown.md) until its members are in the pool, whoever had accepted them. A claim overtakes bodies that wait for the socket, and so does a copy of all other evidence.
  An announcement within the claim's range leaves no second gap, so an import of the holder's folder still ends all.
- **Test:** The case `announced_burst_is_denied_when_its_claim_is_still_queued`, `protocol: a_burst_is_not_denied_until_it_has_come_and_then_leaves_no_gap`, and `node: evidence_overtakes_bodies_that_wait_and_all_but_a_claim_comes_again_in_its_place`.
- **Cost:** A peer that is killed under load leaves a gap for the moment in which others bring what it had announced. A digest that is asked for just then is refused.
