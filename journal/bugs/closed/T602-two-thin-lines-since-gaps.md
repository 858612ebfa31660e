# T602: two stories of thin uplinks miss their limits since gaps replaced debts

- **Kind:** Late payments
- **Summary:** A backlog of large payments can take 1.6 times what an uplink of 1 Mbit/s needs. On one of 30 kB/s that is offered twice its rate or more, a few accepted payments take 12 to 35 s.
- **State:** closed. Both stories pass with their limits and seeds. Other thin worlds are still late, as with debts ([T2](../open/T2-accepted-before-noticing.md)).
- **How it showed:** With the switch to [gaps](../../decisions/evidence.md).

  | Story | Result | Over many worlds |
  |---|---|---|
  | `large_transactions_go_up_a_line_of_one_megabit` | 1.56, where 1.5 is allowed | Over 11 sizes the mean is 1.36. It is 1.32 without claims, 1.35 without IDs, and 1.26 without both |
  | `so_do_they_on_a_very_thin_line` | Seed 182: 33 of 1,987 took up to 11.9 s. Seed 216: 4 of 18 took up to 35 s | Of seeds 0 to 299, 12 are late, and 9 were with debts |

- **Cause:** Neither came of gaps, which only drew the timing anew. In the first, each of 32 peers insisted on a slice that was still on the line. In the second, stale copies filled the line, and had no receipts to show that.
- **Fix:** [Further copies are spaced, and two stuck peers show a limited line to be jammed](../../decisions/sparse-samples.md#three-faults-that-the-switch-had-only-uncovered).
