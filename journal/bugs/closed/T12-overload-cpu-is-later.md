# T12: `overload-cpu.toml` missed limits that it used to keep

- **State.** [Fixed](#with-permits-in-a-crowd).
- **How it showed.** At 30 nodes and 8 links, seeds 1 to 4 passed at `4d7d72a`, with p99 at 13.0 to 14.1 s. Then it was 13.6 to 19.6 s, and two broke a limit.
  After T4's fixes, seed 15 resumed late, and seed 13 had too little throughput at some commits. With 32 links it did not resume at all.
- **Cause.** First those of T4. Then one that a trace of each node's processor time showed: slow processors make stamps late, so every probe differs, and was answered by salting the same slices again, often twice.
  That took 35 to 55% of the listeners' time. They stayed saturated at 700 to 1,000 tx/s, half of what they can relay, which kept stamps late and diallers behind, and raised the next alarm.
- **Fix.** That of T4. And each link's sum of a slice is kept with the slice's keys, so only new keys are salted (`holdings/keys.rs`). No answer changes, and no peer's budget.
- **Test.** `a_slice_that_is_compared_as_it_grows_has_each_key_salted_once_for_a_link`, and `a_surge_beyond_the_processors_keeps_its_limits`, now with seed 15.
  `comparing_on_32_links_does_not_keep_the_processors_overloaded_after_a_surge` runs only [if asked](../../../docs/simulator.md), since a seed takes five minutes. It expects just seed 2 to fail, and [now fails itself](#with-32-links).
- **Cost.** See T4. The sums take up to 5 MB while peers differ. Strangers can use up that room with salts of their own, and the node then adds up as it did before.
- **Failed attempts.** None of these passed both of seeds 1 and 2 with 8 links: a `FLOOD_GAIN` of 1.2, 1.3 or 2; shutting when a third or a quarter of the outbound peers are behind, or none is; undoing [N13](../closed/N13-stuck-behind.md).
  Leaving out the speculative pulls of [N15](../closed/N15-late-stamps-hide-a-withheld-payment.md) after a node was shut raised the throughput at 45 nodes from 1.34 to 1.56. At 100 it gained little, one seed resumed later, and it would have widened [T29](../open/T29-siege-while-short-of-time.md).
- **Attacked.** A kept sum is of a slice's first so many keys, and is dropped with them, so it is stale only if they are. A temporary check compared sums with the pool's entries, and found no difference: in all the stories,
  the node's tests of disks and damage, 15 audit cases, and three real networks whose crowded slices grew amid flipped bits, removed and restored files, pauses and kills.
- **What is left.** Assessing claims and serving pulls that bring nothing still take a fifth of the listeners' time. And listeners that have no symptom of their own stay open while diallers are shut, as H4 demands, so they take the diallers' clients too.

## With 32 links

One seed cannot tell two commits apart. Before is `a6e6f50`, or `591560e` for seed 1. In none of those runs did it resume within 10 s.

| Nodes | Seed | Needless `busy` before | p99 | After | p99 | Resumed after | Throughput |
|---|---|---|---|---|---|---|---|
| 100 | 1 | 16.7% | 11.7 s | 0 | 9.3 s | 4 s | 1.22 |
| 100 | 2 | 20.5% | 13.5 s | **3.3%** | 9.9 s | **15 s** | 1.20 |
| 100 | 3 | 31.9% | **16.3 s** | 0 | 12.4 s | 7 s | 1.30 |
| 100 | 4 | 40.6% | **15.1 s** | 0 | 13.1 s | 3 s | 1.23 |
| 90 | 1001 | 32% | | 0 | 9.6 s | 5 s | 1.19 |

The throughput had been 0.95 to 1.03, and 1.4 is the aim. With 8 links all sixteen seeds pass. Seeds 13 and 15 now have 1.55 and 1.67, and resume after 4 and 6 s.

That was before other fixes were merged. At `b6e2140`, seeds 1 and 2 resume after 4 and 3 s, but seeds 3 and 4 after **12 and 14 s**, with 3.4 and 12.5% of needless `busy`. The p99 is 9.4 to 11.6 s, and the throughput 1.18 to 1.32.
So the test with 32 links fails if all seeds are asked for. It has been left as it is.

## With the fair rate

[The fair rate](../../decisions/fair-rate.md) has replaced the throttle, and gives the usual rate back as soon as the network is in time. At 30 nodes and 8 links, seeds 1, 2 and 15 resumed in 2 to 4 s.
With 32 links it took 24 and 25 s at p99, since comparing took the processors. Since [nodes compare less while the flood is slow](../../decisions/overloaded-processors.md#32-links), seeds 1 to 4 take 9.1 to 11.3 s, with a throughput of 1.5 to 1.6.
They resume after 3, 7, **11** and 5 s. Their test now demands all four, so it fails on seed 3 if all seeds are asked for.

## At `1cf242ba`

Seed 3 takes 10.8 s at p99, with a throughput of 1.54. It resumes after **14 s**, with 1.3% of needless `busy`. The other seeds were not run again.

## With one budget

Seed 1 also passed with [one budget](../../decisions/one-budget.md) for the repair, which was taken back. Seed 3 was not run with it. With it, 100 real nodes served everyone again 13, 13 and 16 s after a tenfold surge. No test that CI runs shows this bug.

## With permits in a crowd

Since [a late node compares on few links](../../decisions/crowds.md), seeds 1 to 4 keep every limit that their test asks for. Seeds 2, 3 and 4 resume after 7, 6 and 6 s, take 10.2, 10.2 and 13.3 s at p99, and have a throughput of 1.7.
CI now runs seed 3 too, which failed before. The sixteen seeds with 8 links were not run again, since that rule is off there. Real nodes after a tenfold surge are part of [T180](../open/T180-starved-machines-stop-answers.md#the-collapse-at-32-links).
