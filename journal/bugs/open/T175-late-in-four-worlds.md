# T175: the oracle finds payments late in about one world of 2,000

- **Kind:** Late payments
- **Summary:** Payments with many parents, or beyond a full node, take over 30 s to heal in about one simulated world of 2,000.
- **State:** open. Nothing is denied.
- **Found by:** the search with an oracle, in 4 of the 9,000 seeds from 8011000, at `4afa2262`.
- **How it shows:** A node still lacks payments 30 s after the last fault. Whether they come in the end was not checked.

  | Seed | The world, as shrunk | At `2919f435` |
  |---|---|---|
  | 8015229 | Scattered stamps with 64 parents each cross five long links after a cut, beside a load that keeps one stamp | Passes |
  | 8017489 | A burst with 64 parents each goes to a node whose disk was full, over an uplink that was thin | Passes |
  | 8016753 | A burst with parents crosses a node with a small pool, among the oldest stamps | Fails |
  | 8018938 | Bursts cross such a node, among scattered stamps | Passes |

- **Cause:** Not traced. The first two also passed on a build from shortly before the stream for backlogs.
- **Tried:** Nothing of its own. [N1362](../closed/N1362-many-parents-never-heal.md) may have been a cause, but the seeds have not been run since its fix. [The rules for chains](../../decisions/chains-in-a-heal.md) do not cure it. With [those for crowded heals](../../decisions/crowded-heals.md) all four seeds pass, but the test still fails, so that may be chance.
- **Test:** `scattered_stamps_with_many_parents_cross_long_links_after_a_cut` is the first, as shrunk. Its 20 seeds pass since the replay. On the stream six of 17 were late, with 85 to 114 payments missing at the farthest node. `SEEDS=8015229 cargo test --test stories promises_in_any_world -- --ignored --nocapture` traces one.

Since the replay, the fresh seeds 41126 (`Late`) and 41110 (`LatePastFull`) fail too, with `FORM=digest`. Neither was traced, nor run on 0.2.1.
