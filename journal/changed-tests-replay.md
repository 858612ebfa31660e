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
