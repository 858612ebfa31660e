# Dropping the wire of 0.1.1

**Current.** A node links to 0.2.1, and refuses 0.1.1 (`c1710f9c`) at the greeting. That removed 24 checks of feature bits and two second ways of answering a read, from the very files that the replay and the new evidence rewrite.

## The problem

0.1.1 knows no questions, checks, wide tags or samples of the delay. So a node had a second way to do each:

| Beside 0.1.1 | In place of |
|---|---|
| A survey of the ID's slice, repeated until it was a subset (`denial/surveys.rs`) | A question |
| Splits that shared the reconciler's queue of answers, told apart by counting | A check before a digest |
| Random hashes in a full node's echo, and Sources as a sign of fullness | Full, and forwarded questions |
| A presumed lag of 3 s for a peer that signals backpressure | A sample |

Older releases had caused 35 bugs, and three were open (T197, T239, T323). Each redesign would have had to carry these paths along.

## Options

| Option | For | Against |
|---|---|---|
| Keep linking | One upgrade from 0.1.1 | All of the above |
| **Require the four bits** | No change on the wire, so 0.2.1 notices nothing. The refusal and its log line exist already | Users of 0.1.1 upgrade twice |
| Raise the version | Could refuse 0.2.0 too | 0.2.1 speaks only version 4, and greets just as 0.2.0 does |
| Require circuits too | Seven checks fewer | Stories in eight files turn circuits off to show that questions alone deny nothing beyond a full node. Without the bit they could not |

So 0.2.0 still links, but nothing is kept or tested for it.

## What did not go

**A wrong guess:** that every check of the bit for checks served old peers. A circuit's far end was given the features of its way *less* questions and checks, so six of them really asked "is this a circuit?". They now say so.

## Tests

| Test | Change |
|---|---|
| `peers_without_the_feature_report_by_their_flag`, `also_if_half_of_the_nodes_only_signal_backpressure`, `they_are_given_beside_peers_that_only_know_splits`, `a_peer_of_the_last_release_that_has_more_in_the_slice_stops_the_denial`, `an_older_dialler_that_has_more_in_the_slice_has_not_said_no`, `nor_has_an_older_peer_that_is_behind_and_has_fewer`, `the_last_release_is_offered_no_promise_and_its_own_does_not_end_the_link`, and the expected failure `nor_should_one_of_an_earlier_release` | Deleted: their peer can no longer link. The cases of W283 and W284 now run beside 0.2.1 |
| `what_any_peer_has_just_accepted_is_served`, `…_is_not_left_out`, `a_full_peer_takes_no_outbound_slot_…` | Each ran with today's peer and with an old one. The first half is unchanged |
| Four stories in `questions.rs` about a full peer without questions | That peer now only lacks circuits. Steps and limits are the same, and they have new names |
| The stories in which a debtor names nothing, in `balanced_debts.rs`, `places.rs` and `evidence.rs` | It lacked the bit. Now it refuses names and snapshots (`name_nothing`) |
| The oracle's `Older` | It has the features of 0.2.1. The draw is the same, so seeds keep their other ingredients |
| `a_peer_of_a_release_before_0_2_is_refused_…` | Also for 0.1.1 |
| The audit's scripted peer | It greets with the four bits, and answers no question. Strangers could always do that |
| The cases and the trial `upgrade` that ran 0.1.1 | They run 0.2.1. Those of T197 and T239 must now pass |
