# T26: strangers' splits cost a node most of a core

- **Kind:** Stops, warnings and costs
- **Summary:** 120 hostile inbound peers can cost a node half a core, or all of a slow one.
- **State:** partly fixed. What was not charged now is, but the budgets still add up to most of a slow core.
- **How it showed:** 120 inbound peers each asked six times a second for 2,304 slices of 100 transactions. On a busy machine that took 0.76 of a core, where `4d7d72a` took 0.31.
  With probes and late stamps as well, or if they lied to the node's own comparisons, it was 0.95 to 0.99.
- **Cause:** There were three. Nobody paid for the node's probes of an inbound peer, or for weighing the answers, and a peer that changed its doubt was probed again at once.
  A slice whose keys were at hand cost twice its price, since it was looked up three times. And counts were charged as if no part had to be counted slice by slice.
- **Fix:** An inbound peer pays for those probes, from the buckets for hashing again, and is only pinged while it cannot. That is never for more than 4 s. Outbound peers are probed as before. The lookups are gone, and counts cost more.
- **Test:** `strangers_that_are_never_covered_pay_for_the_probes_that_they_cause`: the node salted 245 million IDs a second, and now 83. And the case `strangers_splits_take_a_core`.
  In the dev profile, on a busy machine, that case went from 0.65 of a core to 0.40, and lies to the node's comparisons from 1.00 to 0.53.
  Splits, probes and late stamps together went from 0.71 to 0.47 on a quieter one, but took 0.98 on the busy one. That is `strangers_use_up_every_budget`, which is expected to fail. No client was told `busy`.
- **Cost:** A node with no whole outbound peer and dozens of inbound ones compares with each less often while late stamps are in flight, so it may be whole a few seconds later.
- **What is left:** A total of measured time for all inbound links would also bound [useless messages](../../../docs/threat-model.md#what-is-not-defended), which can take a whole core. But it would hold up honest peers on a slow machine while the thread is idle.
  That was not tried. So the bound is in charges, 0.63 of a core for 120, and a slower processor pays more.
- **Attacked:** In stories, a listener with no outbound peer, 100 honest inbound ones and 60,000 payments. After a restart of all, with and without late stamps, and after a heal, each time was the same to 0.1 s with and without the charge.
  So those did not use up the buckets. Larger pools were not tried.
- **Failed attempt:** In a profile, over half of the time goes on look-ups in trees, and a quarter on salting. `fb072dfd` laid each link's totals side by side. On a crowded machine, in turn, the case then took 0.80 and 0.92 of a core, against 0.91 and 0.95. It was taken back.
- **Wrong guess:** That it had grown since `16d6c9c3`. In those rounds that took 0.92 and 0.93, and minutes earlier 0.39. The charges are in nominal nanoseconds, so the share follows the machine. Only a charge by measured time can bound it.
