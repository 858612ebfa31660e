# T255: listeners that a load balancer has paired off take up to 95 s to meet

- **Kind:** Late payments
- **Summary:** Listeners with `--no-discovery` that a load balancer has paired off have taken up to 95 s to meet. *No fault needed.*
- **State:** open. It is what is left of [N17](../closed/N17-pairs-behind-a-balancer.md), whose case allows 120 s.
- **Found by:** Running that case at the promised 30 s.
- **How it showed:** Four real listeners had `--no-discovery`, and one balancer for their seed. Once that led to each in turn, a payment took 29.9, 35.0, 35.5 and 90.4 s to reach all. In a ring it took 0.1 s.
  In one run with a balancer that led to each in turn from the start, it took 94.5 s, so no fault is needed. Unlike [T32](T32-one-link-behind-a-balancer.md), it does not take `--outbound 1`.
- **Cause:** By reading, a node dials a linked seed again only after `PAUSE_AT_REST`, 30 s, until it has a sign that the seed leads to several (`links/balancers.rs`). That dial can lead to the same pair.
- **Fix:** None.
- **Test:** The case `balanced_pairs_meet_late` is expected to fail, and can pass by the luck of the dials. So is `links::and_their_first_payments_should_take_ten_seconds_at_most`.
- **Failed attempts:** Three dials in the first seconds (`23073e20`). Of 60 stories of four listeners, four had taken 32 to 38 s, and with a draft of that the slowest took 5 s.
  But every small network without discovery then makes those handshakes, and four of the first 588 stories failed. One lists a node's closed links, and found three more. Two of `hostile::` were not traced.
  The fourth, `a_partition_behind_a_load_balancer_heals_although_each_side_has_filled_its_links`, needs exactly four links at each node. It passed with one of three schedules.
  The rule was removed for want of time to review those tests. It is the one to try again.
