# Tests that changed for the replay

Part of [the review of every change to a test](changed-tests.md). The replay of a peer's log replaces the stream, which fetched a backlog by ranges of stamps.

## Before the switch

We had expected many stories to pin the stream. A search of the stories, the simulations, the node's tests and the audit's cases found few, since the stream had no
message or counter of its own: it used surveys and ordinary pulls, and its stories judge by what nodes hold, and when. No audit case or node test reads it, and
the audit's scripted peers lack the replay's feature bit, so they go on being served by pulls.

The real danger was a story that still passes after the switch, but without its fault: it drops or refuses `Pull` and `PullEnd`, and the backlog comes by other messages.
So four functions in `stories/interceptors.rs` now say what asks for a backlog, what answers, what ends an answer and what a refusal is.

No fault, load, seed or limit has changed, and each story passed on the stream.

| Story | It demanded | It demands now | Planted defect |
|---|---|---|---|
| `a_newcomer_gets_a_long_chain_under_one_stamp_in_ten_seconds_with_few_duplicates`, once `a_long_chain_under_one_stamp_is_pulled_in_its_holders_order` | 80,000 in 10 s, parents first, under 1.5 copies, and a pull with `Description::First` | The same, but for that message | A holder that serves its newest first: none of the 80,000 came. With the walk switched off it passes, so only the message had made it a test of the walk. The next story catches that |
| `two_chains_under_one_stamp_cross_in_time_though_one_holder_often_refuses`, once `a_walk_starts_over_when_it_brings_only_orphans_and_keeps_its_place_through_refusals` | 30 s, while the first `PullEnd` and two of twelve are refusals | The same, for the end of any answer | No walk: 9,007 of 129,000 came. A claim that is dropped at its first refusal: 74,595 |
| `a_full_node_mends_a_lost_chain_though_one_peer_never_answers`, once `nor_does_a_peer_that_never_answers_keep_it_from_that` | 25 s, while one peer drops `Reason::Pulled` and `PullEnd` | The same, for any answer for a backlog | A mending that waits for ever: caught |
| `a_pull_that_brings_no_bodies_proves_nothing` | No denial, while bodies of `Reason::Pulled` are left out | The same, for any bodies of a backlog | **None was caught:** not the loss of W80's check of the sample, nor a pull that covers the whole pool. On the stream it sends the same messages as before, so it had stopped guarding W80 earlier |

In `debts.rs`, `digests.rs`, `readiness.rs`, `slow_peers.rs`, `vouching.rs`, `busy/trial.rs` and the test network's driver, a pattern has only moved into one of those functions. No defect was planted for them.

## At the switch

| Story | What failed on the replay | The change | Why it is as strict |
|---|---|---|---|
| `a_listener_that_dies_among_late_stamps_leaves_a_newcomer_nothing_unproven`, `at_whatever_moment_she_dies` | Only their own check that a death before 7 s falls within the catch-up. That was the stream's speed, and the replay is done sooner | That check holds until 3.5 s, which the line needs in any case. The first story gains deaths at 4.2 and 5.1 s | The line, load, seeds, moments and every demand on the node are the same. The second story tries every 0.3 s up to 11.4, so it still meets the end of the catch-up. A thinner line would have changed the workload |
| `two_chains_under_one_stamp_cross_in_time_though_one_holder_often_refuses` | It dropped a get's bodies and its end with them, which is a peer that never answers, and not one that refuses | `as_refusal` turns the end of a get into an empty one | The same answers are refused as before: the first, and two of twelve |
| `what_a_peer_has_shown_is_not_denied_during_a_partition_of_90_s` | It took a node's first bytes after the heal for the holder's. They now come from the other wiped node, 1.2 s before the holder has its link again. Until then the node is ready by the allowance of 30 s, as it was on the stream | It first waits until the holder has both links, and forbids denials meanwhile | On the stream no bytes came before that, so the check begins at the same point |
| `a_burst_leaves_a_listener_that_dials_nobody_in_little_more_than_one_copy` (renamed), `a_node_that_joins_empty_on_a_slow_line_gets_new_payments_in_time` (renamed) | They passed, and were expected to fail (T98, T315) | They have to pass | Stricter |
| `a_peer_that_lies_in_its_echoes_wastes_no_more_than_the_budget` | Only after `Network::lie` had been given false landmarks too | It has its own liar back, and its limit | It is as it was in 0.2.1. The new lie has its own story, which **misses** that limit ([H451](bugs/open/H451-false-landmarks-cost-lists.md)) |
| The unit test `children_leave_oldest_first_once_nothing_older_is_coming_or_they_have_waited_long` | It tested the stream's room for early children, which is gone | It is deleted. The window's test has moved to `replay/window.rs` | The model test in `replay/tests.rs` demands that all come once and parents first, whatever fails |
| Stories that use `never_pull` or `asks_for_backlog` | Nothing, but their fault would have been gone | The first also drops `AskLandmarks`, and the second knows `Get` | The same fault, on the new messages |
| `on_an_uneven_line_a_backlog_of_large_payments_does_not_delay_new_ones_to_a_lone_listener`, `scattered_stamps_with_many_parents_cross_long_links_after_a_cut` (both renamed) | They passed, and were expected to fail (T293, T175) | They have to pass | Stricter |

## What was the system's fault

These stories are unchanged, and the replay was mended.

| Story | What it showed | The fix |
|---|---|---|
| `scattered_damage_is_fetched_again_for_a_few_hundred_bytes_each` | 62 kB for 20 lost payments, against 8. Twenty ranges that differed by one passed for a backlog. Worse, a node asked back whoever asked it for landmarks, so the two never stopped | Ranges that differ by a few misses do not count. A node does not ask back a peer that it has just asked, unless a replay is under way. Without that exception `nor_if_they_have_had_to_insist_on_the_newest_part_of_a_long_backlog` failed: a holder that saw no queue served two copies. It still may, so that story is marginal |
| `wiped_nodes_do_not_vouch_for_each_other_however_long_the_catch_up_and_whoever_dialled` | A wiped node was ready after 30 s, and lacked 29,178. It followed another wiped node all the while, but had not compared with it, so nothing counted as progress | A backlog from a trusted peer is progress, while no peer is sure |
| `nodes_that_fetch_a_backlog_deny_none_of_it_and_answer_for_other_stamps` | A node was ready in the middle of a heal. The holder had shown the backlog, another peer was passing it on, and readiness wanted both of one peer | It is behind while one peer is overdue and any is supplying. Our first form counted only outbound links, and the backlog came over the inbound one |
| `a_lone_listener_with_an_idle_uplink_sends_none_of_its_diallers_elsewhere` | Sixteen slow diallers passed for a short uplink, and were served one by one | A node whose peers all only dial keeps its places. Serving all who insist was tried first, and failed three stories of thin uplinks |
| `a_node_that_joins_empty_on_a_slow_line_gets_new_payments_in_time` | It had passed by chance, and took 1,880 ms for 1,860 once nodes asked less for landmarks. After 20 s a node stops heeding queues, so it pulled from all eight peers beside a lane that filled its line | Pulls go on waiting once a second lane has gained nothing twice in a row: 1,400 ms. We first blamed the interlude, and the window's growth, with which it took 3,620 |

## New stories, and what they found

`stories/catching_up/` has one node fetch 40,000 chained payments over a line that needs 8 s, and asks it every 50 ms for some that it lacks. The stories of faults were written first, and run on the stream.
On the replay's first draft, none of them or of the liars' got a wrong answer. These failed, and were mended before the switch:

| The attack | Stream | First draft | At the switch |
|---|---|---|---|
| A stranger shows eight landmarks, and feeds tiny valid transactions with old stamps. Its lane was never slow, and held up all other peers | 2 to 11 s, without the landmarks | Nothing came in 30 s | 2 to 14 s |
| Seven of eight peers boast, and send 100 kB/s | 9.5 s | 15,000 in 30 s | 12.8 s |
| They list 30 names at a time | | 27.9 s | 17.9 s |
| They say that a list's transactions have no size | | 2.2 copies | 1.0 |
| Arbitrary messages | | A deadline in the past, in one run of two | |

Two of our attacks first did nothing, and passed. The stranger's true landmarks made its lane look slow, so a second one began. And the strangers who were to hold the followers' places had been silenced before their greeting. The story now asserts that they are linked.

Each attack on the pulls has a twin on the replay in `arbitrary_messages` and so in the fuzzer, and in `hostile_network`, which has a second test for that, so that the first keeps its worlds. The fuzzer itself was not run.
In `lab/hostile` only the insiders that withhold or trickle reach the replay so far.

The simulator's hostile nodes do not attack the replay yet. Commit `33ad5edd` has a draft, which has been neither built nor run.
