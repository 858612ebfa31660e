# T180: a few starved machines stop four in ten 404s and digests

- **Kind:** `not_ready` without need
- **Summary:** A few nodes that cannot keep up with their links stop most of a network's 404s and digests for 5 to 10 s, or for as long as they are slow if the flood is light, they have a gap, or they are among their diallers' few seeds.
- **State.** Open for the first seconds, in a light flood, and beside earlier releases. Otherwise a slow node now [rests](../../decisions/resting.md), which the stories of `resting.rs` show. The case `slow_nodes` passes in some runs only, and its verdict depends on the machine's speed.
- **How it showed.** Among [1,360 real nodes on 17 machines](../../decisions/full-size.md), with no fault, two machines were overloaded (run 21). Only 62% of the absent IDs got their 404, and 57% of digests were given.
  With restarts and one overloaded machine of 16, that was 79% and 71% in run 24, and 64% and 59% in run 30, both at 32 links. At 8 links it was 99.9% and 99.8% (run 25).
  [Among 20,000](../../decisions/the-full-runs.md#what-it-says), a dozen slow machines left 24% and 40%, and four of them tipped over.
- **Cause.** A 404 needs the reply of every outbound peer that is alive. A starved peer sends its clients' payments late, so it looks like the holder of a backlog, and is never excused.
- **Tried.** [Letting six prompt peers outweigh the slow ones](../../decisions/one-cover.md#what-lost) ended the refusals, and gave [wrong answers](../closed/W261-slow-holder-among-prompt-peers.md).
- **Test.** `protocol: a_few_starved_listeners_stop_no_404s_at_the_others` is expected to fail. With four listeners of twenty reading 1.5 s late, 63% of 404s are refused.

No fix can give all of those 404s. A peer that reads 3 or 5 s late cannot say no within the 2.5 s that a question waits, and a 404 without its no may be wrong. Only the lag of 1.5 s could be mended, which was not tried again.

With 14 of 98 real nodes held to 1.7% of a core, the others answered 17% of 404s, and at 2.7% all. [Forwarded questions feed that](../../decisions/the-mark.md#a-slow-node).

Where 12 of 96 nodes restart on half a core, the others answered 39 to 66% of 404s, and 39 to 40% with 0.2.1. [Fetching the backlog first](../../decisions/backlog-first.md#the-final-code) shortens that time, and does not end it.

## The collapse at 32 links

- **State.** After a pause of half the nodes, it came in [about half of all runs](../../decisions/crowds.md#crowds-that-may-be-jitter), and more seldom since [the mark](../../decisions/the-mark.md#real-nodes). [It still does on weaker cores](T1021-full-cores-collapse-after-a-restart.md). Open after a tenfold surge: clients were not served again in three runs of nine.
- **Found by** testing of crowded networks.
- **How it showed.** A hundred nodes on six cores at 2,000 tx/s answered 63 to 81% `busy`, with no fault. With 8 links they refused nothing.
- **Cause.** A late node compares with, pulls from and reports to every peer, which makes it later.
- **Failed attempt.** [One budget](../../decisions/one-budget.md) for all of that let a common start get by with 0 to 0.22% `busy`. A pause of half the nodes still gave 26 to 63%, and it slowed a siege or a sole holder's heal beyond their tests, so it was taken back. That page has every run and the wrong guesses.
- **Fix.** [Permits in a crowd](../../decisions/crowds.md) cured it where there is no fault. [The mark](../../decisions/the-mark.md) has replaced them: links compare only what the flood has finished, and few at a time.
- **Test.** `sim: a_crowded_network_with_32_links_gets_over_a_pause_of_half_its_nodes` was expected to fail, and passes. `the_bound_under_siege_holds_while_the_attackers_stage_a_crowd_by_answering_late` guards the fix.
  The case `crowded_network_turns_clients_away_after_a_pause` is expected to fail. It gives the same simulation a fifth less processor time. The pause then brings 1.6% `busy` and 14.9 s at p99, against none and 0.8 s without it.
  That is a milder form than the collapse of real nodes, and 8 links are late there too. With a third less, 70% are refused even without a pause.
  The mark has not cured it. On seeds 1 to 4, p99 was 9.5 to 15.4 s at `7fa8e656`, 11.7 to 19.1 s with the mark, and 16.9 to 19.2 s with gaps too. One further run with gaps had 29.8 s and 12% `busy`.
  On seed 4, four times as many requests stall with the mark, and gaps take control messages from 5.5 B to 21. Neither was traced.
