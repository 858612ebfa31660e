# W40: a node denied a backlog that it was being sent, if that lay among shared payments

- **State:** fixed from the first delivery on, if the peer knows that it is behind.
- **How it showed:** A whole node linked with a slow peer that had fewer in every slice, of which one in 200 was its own. It answered 404 for those during all the 30 s in which they were coming.
- **Cause:** Only a count or a sample showed a backlog, and neither did here.
- **Fix:** If pulls from a new outbound peer bring old stamps 2.5 s apart or more, that peer is put *on trial*: the node covers it as after an absence, and what it has described is unproven until then.
  A peer that has been covered before is tried again only if a delivery is *tardy* (`pulls/tardiness.rs`): it was claimed over 5 s ago, or such pulls have queued without a break for 2.5 s.
  Late stamps that the flood has missed come promptly, and so do old ones that a stranger feeds to the peer.
- **Test:** `nor_while_a_new_peer_delivers_whose_own_are_hidden_among_shared_ones`, `nor_if_it_has_been_linked_for_long`, `nor_if_only_the_queueing_of_its_answers_shows_that`, `a_peer_that_promptly_delivers_what_the_flood_has_missed_is_not_tried_again`.
- **Cost:** Late stamps that the flood has missed look the same. So among wrong clocks a new link may cost one comparison of everything, and `not_ready` in place of 404 while that lasts. In the test, whose peer sends 500 B/s, that is 100 s.
  Among 30 simulated nodes, with a kill every 3 s and half of the clients' clocks wrong, nodes had unproven stamps for 1.8% of the time in place of 1.1%.
- **Failed attempt:** Going by the claim's age alone. A sweep describes only a few slices ahead, so with 600 slices at 5 kB/s no claim grew old, and the node denied for 20 s.

## The first seconds

- **Cause:** The first few look just like late stamps. To stop denying at each would let one old transaction a second from a stranger take every node's digests away.
- **Fix:** A peer that has fewer in every slice is not whole, and says so. Each old stamp that is pulled from such a trusted peer leaves all up to the present unproven for 8 s, by when it is on trial.
- **Test:** `nor_in_the_first_seconds_of_that`.
- **Cost:** Among late stamps, a node may refuse for up to 8 s beside a peer that is catching up, until that is whole.
- **Failed attempt:** Putting it on trial at once. The comparisons made two stories of thin lines late.

## Still open

Nothing shows such payments before the first has come (`one_outbound_peer_of_three_has_fewer_and_cannot_read_them`). Among late stamps all hashes differ all the time, so that alone cannot stop denials.
A peer of 0.1.0, or one that takes itself for whole, is believed only after 3 to 7 s, as before.

Nor does anything show them while they come by the flood or as orphans, once the few counts that did differ are met. In 4,000 worlds with a plot, about ten denied such a backlog of one of several peers, most behind a line of 5 kB/s.
Two are tests: `one_of_three_has_fewer_and_floods_them_over_a_thin_line` and `one_dialler_of_three_has_fewer_and_sends_only_orphans`.
Not tried: entering in the record a range whose hash differs while no late stamps are in flight, until the comparison has come down to its slices.
