# T602: two stories of thin uplinks miss their limits since gaps replaced debts

- **Kind:** Late payments
- **Summary:** A backlog of large payments can take 1.6 times what an uplink of 1 Mbit/s needs. On one of 30 kB/s that is offered twice its rate or more, a few accepted payments take 12 to 35 s.
- **State:** open. Both stories fail, and their limits and seeds are unchanged.
- **How it showed:** With the switch to [gaps](../../decisions/evidence.md).

  | Story | Result | Over many worlds |
  |---|---|---|
  | `large_transactions_go_up_a_line_of_one_megabit` | 1.56, where 1.5 is allowed | Over 11 sizes the mean is 1.36. It is 1.32 without claims, 1.35 without IDs, and 1.26 without both |
  | `so_do_they_on_a_very_thin_line` | Seed 182: 33 of 1,987 took up to 11.9 s. Seed 216: 4 of 18 took up to 35 s | Of seeds 0 to 299, 12 are late, and 9 were with debts |

- **Cause:** Not found. Both turn on small changes of timing: seed 216 fails with claims and IDs off too. With debts, what it accepted in its first seconds already waited over 30 s ([T2](T2-accepted-before-noticing.md)).
  In the first story, the peers get next to nothing new for the first 9 s, and for three stretches of 3 to 6 s later. Seed 182 may be the cost of the lists, which are about a second of that line.
- **Not tried:** To leave out the IDs of stamps that the claim spans, and to give them once for each peer where it has two links.
