# H32: after a blackout, all nodes waited for a peer that had merely been behind

- **State:** fixed for inbound peers, and for a listener whose payments the node can [guess](T33-unproven-for-a-lifetime.md#guessing-the-subset). Open for any other that never comes back, but only at the node that had its answer, and at those that dial no other.
- **What you may still see:** Those say `not_ready` in place of 404s and digests until those stamps expire. They are ready, and accept and relay. All others [wait for 30 s](../../decisions/spreading-doubt.md#the-three-causes).
- **How it showed:** All nodes started together. A dialler that was behind gave a listener one answer, and went on to dial another. No node gave a digest or a 404 until those stamps had expired, though all were linked and held the same.
- **Cause:** The answer left a debt of wide ranges, which only the very same transactions meet, and the listener had more there. An inbound peer's debt ends once an outbound peer is whole, but none became whole while the listener doubted.
- **Fix:** At the timeout of 30 s, an inbound peer's debt ends unless a count or a sample shows that the node lacks something.
  And any peer's range is met once the node finds the same hash for a part of what it holds, such as the first so many that it admitted.
- **Tests:** `protocol: nodes_that_start_together_do_not_wait_for_good_for_a_dialler_that_was_merely_behind`. `nor_for_a_listener` fails without the search, and `but_they_do_if_it_has_one_payment_of_its_own` is its control. `nor_for_a_listener_with_gaps` is expected to fail.
  The case `all_wait_for_a_peer_that_dials_elsewhere` shows it on real nodes.
- **Cost:** That dialler may have had payments of its own among fewer in all. They may then be denied, as they are wherever an outbound peer is whole.
- **Left:** A listener that had gaps, or that lacked more of its last payments out of turn than a search tries. That is likely if it was cut off amid heavy traffic, which was not measured.
- **Not tried:** The timeout for a listener, which would bring back [W1](../closed/W1-denials-while-behind.md) for a holder that the node had chosen. If it is ever in reach again, a visit settles its debt.
- **Attacked:** Its case on real nodes was run again once unproven stamps held up digests. All three gave one.
