# W40: a node denied a backlog that it was being sent, if that lay among shared payments

- **State:** fixed. [What the first fixes left](#what-those-left) is cured by asking.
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

## A range whose hash differs

- **How it showed:** Nothing showed such payments before the first had come, nor while they came by the flood or as orphans. In 4,000 worlds with a plot, about ten denied such a backlog of one of several peers, most behind a line of 5 kB/s.
- **Cause:** Only slices show them, and the answers that lead there waited behind the backlog itself. A wide range that did show more left the record once others had met its count.
- **Fix:** A range in which a hash differs is unproven once the comparison has taken over 2.5 s and four round trips, and so is all that a peer has claimed once a pull has (`readiness/unresolved.rs`).
  That also covers claims that do not fit in a record, since the pulls keep more.
- **Test:** `protocol: slow_peers.rs`, and the seeds 306972, 309021, 1011527, 1012308 and 1701376.
- **Cost:** A node refuses 404s in those stamps, and digests, beside a peer that is both behind and slow. That lasts up to 30 s, and 30 s more if it leaves.
  If it has sent old stamps meanwhile, they stay unproven until it is back.
- **Not done:** Entering every range that differs until all of it has been followed. A full peer differs everywhere for hours, and all its peers would refuse as long.

## What those left

The time until the comparison is overdue. A peer that says nothing for 30 s, which is [W48](W48-backlog-that-comes-by-other-peers.md).
And while late stamps are in flight, all hashes differ all the time and are not compared, so only the pulls tell, and [answers that are late](W173-burst-behind-a-thin-uplink.md).
Those cure the case `backlog_among_late_stamps_is_denied_while_it_comes`. But if such a holder dies before any pull has begun, it leaves no debt, and the rest is denied 30 s later.
A debt of all stamps for each slow peer that dies would be [H81](H81-silent-death-leaves-a-debt.md) again.
- **Attacked:** on real nodes; [the list of tests](../../testing.md) has the finds.

A node now [asks its peers](../../decisions/asking-before-a-denial.md) about the very ID, and compares with them before a digest. Neither depends on counts or samples, or on a comparison being overdue.
`what_it_differs_in_is_not_denied_however_long_it_takes_to_say_how` failed before. A holder that dies before it has named anything is [W155](../closed/W155-more-worlds-that-fail.md).
