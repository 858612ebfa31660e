# N26: a thin uplink that is the only way between peers accepts more than it delivers

- **State.** Partly fixed: with a cap, [peers no longer fall ever further behind](#peers-in-arrears). It takes a node that is offered more than its uplink carries, and whose peers have no other way to each other.
- **What you may still see.** Such peers can still be a minute behind at first, and for as long as a backlog takes. [Some](#what-is-left) fall ever further behind.
- **How it showed.** A node on 100 kB/s was offered twice that, between two peers. After 140 s, one of them lacked a payment that was 114 s old. With four peers it was 127 s.
  All arrives once the clients stop. But the delay grows for as long as they go on, so after a `ttl` payments would expire on the way.
  A node that reads its links 0.9 s late took its uplink for thin, and did the same.
- **Cause.** Over a thin uplink each batch is sent once, and the first receipt opens the clients' window. The other peers are to get it from that one.
  Here they cannot, and the node answers their comparisons only by turns, and sends a slice to one of them at a time.
- **Fix.** A peer that pulls what another has confirmed becomes a *follower* (`flood/first_hop/followers.rs`). It is told of each batch once that has had time to spread, and is answered in full. Clients [pay for each copy](busy.md) that is taken.
- **Test.** `thin_uplinks::and_in_ten_seconds_while_they_go_on`; `busy::peers_that_only_a_capped_node_joins_keep_up`.
- **Cost.** Once the line is full, strangers can pose as followers: three, or up to 16 while that leaves clients their usual rate. Those then get a sixth of the line, or at worst a fiftieth.
- **Failed attempts.** Each was tried with two and four peers, with and without chains, for 140 s.
  Answering every comparison, and pulls that insist, left the worst at 125 s. Sending slices to all as well left it at 71 s, and growing.
  Turning clients away while peers pull kept two peers within 25 s in three stories of four, but four peers were at 120 s: the node stops taking its uplink for thin, and accepts everything again.
  Announcing each confirmed batch to the peers that have had to pull left the worst at 131 s. Also turning clients away for 2 s after each pull that was served, and staying limited meanwhile, kept two peers within 23 s, but four were at up to 83 s.
  It also let any peer that pulls keep the node `busy`.
  A fix has to keep clients waiting for the slowest peer, and must not let a stranger that only pretends to be one keep the node `busy`.

## Peers in arrears

- **Found by** the search, once it let the load go on for two more minutes. In 27 of 800 worlds some peer was still over 20 s behind by then.
- **Causes.** Followers were told nothing while a backlog was pulled, so clients paid for one copy where several were owed. Once one peer had the backlog, the others' pulls of it counted as history. Only three strangers were followed.
  And without a cap, a burst of large payments was one batch, whose peer said nothing until it had all. That passed for a cut, and the node was never `busy`.
- **Fix.** Clients pay for a copy for each peer [in arrears](bug-N41-cap-strands-children.md#a-backlog-of-chains-that-several-peers-lack). All that was accepted since the line has been short is waited for.
  Followers are told of whatever has no parents. More strangers are followed, and a burst of large payments goes in several batches.
- **Test.** `busy::peers_that_are_late_do_not_fall_ever_further_behind`, `nor_do_eight_that_have_dialled_the_node`, `bursts_of_large_payments_on_a_thin_line_do_not_pass_for_a_cut` and `and_while_they_catch_up_on_a_backlog`. All failed before.

## What is left

- **Without a cap,** the first hop can stay prompt while another peer falls ever further behind. The node sees just what it would if that peer were slow, and a slow peer must not make it `busy`. `nor_should_they_behind_a_line_that_has_no_cap` is expected to fail.
  Giving clients a window once most peers fall behind cured five such worlds of ten. It was not kept, since most peers being slow would then make a node `busy` though one is prompt.
- **A listener with no cap and one outbound peer** can take itself for cut off while that waits for a large answer, since strangers' answers do not count. It then accepts everything, though its peers are linked with each other (seed 20276, in the same test).
  Of 500 fresh worlds, 16 still leave some peer behind, where 29 did.
- **On 30 kB/s,** comparisons with six peers take most of the line, and a backlog takes ten minutes. The node is `busy` meanwhile. Payments that each take a line seconds can also stay late. `so_should_they_on_a_very_thin_line` is expected to fail.
- **A newcomer** whose only peer is such a node is never in arrears while it pulls history. With chains at 40% of the cap, and one other dialler, a real one had under a third after 70 s, and 6% of the load was refused, as before this fix. Whether it ever catches up was not tried.
- **Strangers** beyond the 16th are not followed. Nothing tells those that have no other way from those that pose so, and either kind costs clients their usual rate if its copies fill the cap: `a_crowd_of_strangers_should_leave_clients_their_usual_rate` is expected to fail.
