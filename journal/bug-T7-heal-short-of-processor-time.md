# T7: a heal takes over 30 s if processors are short

- **State.** Open. The run of 10,000 nodes has not been repeated, so nothing shows that it is cured.
- **How it showed.** [10,000 real nodes](ten-thousand.md) with a fifth of a core each took 44 s to heal a cut of 90 s at 3,500 tx/s.
- **Cause.** Each side must take in the other's backlog with what the load leaves of its processors. That load had parents, so [N1](bug-N1-heal-starved-by-chains.md) may have added to it.
- **Fix.** None.
- **Test.** `nodes_that_are_short_of_processor_time_heal_in_thirty_seconds`, which is expected to fail. It is `fleet-partition.toml` on 16 simulated nodes with 0.08 of a core each, at a cost
  that stands for the peak. They heal in 49 to 51 s on two seeds, and lose nothing. After a cut of 1 s they keep every limit of time, so they can carry the load itself.
  The test shows the kind of failure, and not that run: with a fifth of a core, 24 and 40 simulated nodes heal in 22 and 19 s.
- **Cost.** None.
