# T83: a node that is short of processor time can sweep nobody for 90 s

- **Kind:** Late payments
- **Summary:** At a node with many links that is short of processor time during a heal, some differences wait for a minute or more.
- **State:** open. It is the cost of the partial fix of [T37](T37-long-heal-collapses.md#the-cliff).
- **Found by:** the review of changed tests and promises.
- **How it showed:** In a unit test, whose limit that fix had raised from 20 s to 90. It takes a node that keeps waiting for a processor, a quarter of its outbound peers slow, and a backlog that keeps coming.
  Probes and pulls go on, but what only a sweep would find waits, where a round of 4 to 12 s is promised, and 20 s more in a heal.
- **Cause:** Such a wait counts as severe strain, since a standing queue passes for the path after 10 s.
- **Tried:** Nothing yet. To undo it would bring back T37's collapse, which is the worse bug. One sweep every 20 s, of one peer at a time, might keep both.
- **Test:** `and_no_longer_for_a_few_slow_peers_though_the_node_is_short_of_time` had the old limit, and was expected to fail. [The present one](#after-each-20-s) is last.

## Since the stream

The wait of 90 s went with `strain.rs`, and so did its test. Beside [the stream](../../decisions/stream.md), a node begins a pass every 2 s. But a round then takes 2 s for each link, which is longer than promised.

A congested node now [begins no pass at all](../../decisions/one-thing-at-a-time.md) while its stream has 200 transactions a second admitted. What only a pass would find waits until that ends.

- **Test:** `a_node_that_is_short_of_time_finds_an_old_payment_beside_a_long_backlog` was expected to fail. The payment had not come after 32 s, and did in the end.
- **Tried:** Letting such a node compare history for 4 s in every 20 (`75e9f539`, removed by the next commit). That story then passes. It was left out because comparisons beside a congested stream caused T37's collapse, crowded heals are still late, and it has not been run on one.

## After each 20 s

- **Fix, in part.** The stream has history to itself for 20 s at a time. Then passes go on for 6 s, one every 2 s. So a heal that is in time pays for that once at most.
- **Test.** That story now passes, and the simulated heals on crowded processors still do.
- **Left.** With many links, a round still takes several of those pauses. `so_it_should_at_each_of_many_peers` is expected to fail.
