# N26: a thin uplink that is the only way between peers accepts more than it delivers

- **State.** Fixed, but for two forms in which the node sees just what a slow or lying peer would show it. [A bound on each peer's gap](arrears.md) has replaced the rule under "Peers in arrears".
- **What you may still see.** Peers that have no other way to an overloaded node can be a minute behind at first, and for as long as a backlog takes. [Two forms](#what-is-left) have no bound.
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

## The bound

- **Causes, fix and cost** are in [arrears](arrears.md).
- **Test.** In `busy`: `nor_do_they_behind_a_line_that_has_no_cap`, `nor_does_a_stranger_while_the_only_outbound_peer_keeps_up`, `nor_do_peers_whose_comparisons_take_most_of_a_cap` and `a_line_that_is_jammed_with_large_payments_does_not_pass_for_a_cut`. All failed before.
  `busy::stories` guards the other side, with a slow peer and a stranger that never gains.
- **On real nodes,** in the case `peers_fall_ever_further_behind_a_thin_line`, six peers were 151 s behind after 190 s, and nothing had been refused. Now they are 42 s behind at worst, and catch up.

## What is left

| Form | One history | The other, with the same inputs |
|---|---|---|
| Without a cap, fewer than half of the peers fall behind, or an outbound one answers as promptly as ever, and the first hop is prompt (seed 1942) | The line is full, and its share for that link is too small. The node should refuse | That peer's own line is too thin. The node must not refuse, or any slow peer would set its rate |
| Only strangers fall behind, and clients submit no more than they usually do (seed 10878) | They have no other way. The node should refuse | They pose, to make it `busy` |

Neither form has a test: any change of timing moves it to other seeds, and these two no longer show it. A `--max-upload` a little under the line's speed ends the first form, since the node then sees its own queue.

These are late, and not lost:

- **A backlog that was accepted before the node noticed** ([T2](bug-T2-accepted-before-noticing.md)) can take ten minutes on a thin line. It shrinks, and the node is `busy` meanwhile. `so_should_they_on_a_very_thin_line` is expected to fail.
- **Strangers** whose copies fill a cap can still cost clients their usual rate: `a_crowd_of_strangers_should_leave_clients_their_usual_rate` is expected to fail.
