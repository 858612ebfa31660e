# T26: strangers' splits cost a node most of a core

- **State:** open.
- **How it showed:** 120 inbound peers each asked six times a second for 2,304 slices of 100 transactions. On a busy machine that took 0.70 of a core of a release build, and 0.02 if they
  sent only KeepAlive. In the dev profile it took 0.76, where `4d7d72a` took 0.31. With probes and 500 late stamps a second as well it was 0.95, and 0.99 if the peers only lied to the node's own sweeps (0.02 at `4d7d72a`).
  By the buckets' charges it should be half a core at the most. A client waited up to 0.9 s. Once, with other work on the same cores, a batch got `busy`.
- **Cause:** Splits and sweeps have a second set of buckets, which late stamps enlarge, and each inbound link adds its own income. The work also costs more than it is charged. Which part does has not been measured.
- **Fix:** None yet. The prices in `work.rs` could be measured anew, and inbound links that deliver nothing could share one income. Either slows honest sweeps under a siege, so it needs the stories of fairness and the search.
  It gives an attacker nothing new: [useless messages](../docs/threat-model.md) can take as much of the relay's thread.
- **Test:** The case `strangers_splits_take_a_core`, which is expected to fail.
- **Cost:** None.
- **Failed attempts:** None has been made.
