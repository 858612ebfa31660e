# H32: after a blackout, all nodes waited for a peer that had merely been behind

- **State:** fixed. A debt of mere fingerprints [no longer keeps a node from being whole](../../decisions/every-difference.md), so `nor_for_a_listener_with_gaps` passes. The rest of this page is from before that.
- **What you may still see:** The stamps that such a listener had described stay unproven, which is [T33](T33-unproven-for-a-lifetime.md). All later ones get their 404s.
- **How it showed:** All nodes started together. A dialler that was behind gave a listener one answer, and went on to dial another. No node gave a digest or a 404 until those stamps had expired, though all were linked and held the same.
- **Cause:** The answer left a debt of wide ranges, which only the very same transactions meet, and the listener had more there. An inbound peer's debt ends once an outbound peer is whole, but none became whole while the listener doubted.
- **Fix:** At the timeout of 30 s, an inbound peer's debt ends unless a count or a sample shows that the node lacks something.
  And any peer's range is met once the node finds the same hash for a part of what it holds, such as the first so many that it admitted.
- **Tests:** `protocol: nodes_that_start_together_do_not_wait_for_good_for_a_dialler_that_was_merely_behind`. `nor_for_a_listener` fails without the search, and `but_they_do_if_it_has_one_payment_of_its_own` is its control. `nor_for_a_listener_with_gaps` is expected to fail.
  The case `all_wait_for_a_peer_that_dials_elsewhere` shows it on real nodes.
- **Cost:** That dialler may have had payments of its own among fewer in all. They may then be denied, as they are wherever an outbound peer is whole.
- **Left:** A listener that had gaps, or that lacked more of its last payments out of turn than a search tries. That is likely if it was cut off amid heavy traffic, which was not measured.
- **Not tried:** The timeout for a listener, which would bring back [W1](W1-denials-while-behind.md) for a holder that the node had chosen. If it is ever in reach again, a visit settles its debt.
- **Attacked:** Its case on real nodes was run again once unproven stamps held up digests. All three gave one.
