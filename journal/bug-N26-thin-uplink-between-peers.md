# N26: a thin uplink that is the only way between peers accepts more than it delivers

- **State.** Partly fixed. It takes a node that is offered more than its uplink carries, and whose peers have no other way to each other.
- **How it showed.** A node on 100 kB/s was offered twice that, between two peers. After 140 s, one of them lacked a payment that was 114 s old. With four peers it was 127 s.
  All arrives once the clients stop. But the delay grows for as long as they go on, so after a `ttl` payments would expire on the way.
  A node that reads its links 0.9 s late took its uplink for thin, and did the same.
- **Cause.** Over a thin uplink each batch is sent once, and the first receipt opens the clients' window. The other peers are to get it from that one.
  Here they cannot, and the node answers their comparisons only by turns, and sends a slice to one of them at a time.
- **Fix.** A peer that pulls what another has confirmed becomes a *follower* (`flood/first_hop/followers.rs`). It is told of each batch once that has had time to spread, and is answered in full. Clients [pay for each copy](busy.md) that is taken.
- **Test.** `thin_uplinks::and_in_ten_seconds_while_they_go_on`; `busy::peers_that_only_a_capped_node_joins_keep_up`.
- **Cost.** Once the line is full, up to three strangers can pose as followers, which leaves clients a sixth of it.
- **What is left.** Followers are told nothing while a backlog is being pulled, or in any other network each would take a copy of its children. So they are late until that has gone: `busy::and_while_they_catch_up_on_a_backlog` is expected to fail.
  Without a cap, a load just over what the line carries to all is noticed only after half a minute. Strangers beyond the first three are not followed. Nothing has been tried for these.
- **Failed attempts.** Each was tried with two and four peers, with and without chains, for 140 s.
  Answering every comparison, and pulls that insist, left the worst at 125 s. Sending slices to all as well left it at 71 s, and growing.
  Turning clients away while peers pull kept two peers within 25 s in three stories of four, but four peers were at 120 s: the node stops taking its uplink for thin, and accepts everything again.
  Announcing each confirmed batch to the peers that have had to pull left the worst at 131 s. Also turning clients away for 2 s after each pull that was served, and staying limited meanwhile, kept two peers within 23 s, but four were at up to 83 s.
  It also let any peer that pulls keep the node `busy`.
  A fix has to keep clients waiting for the slowest peer, and must not let a stranger that only pretends to be one keep the node `busy`.
