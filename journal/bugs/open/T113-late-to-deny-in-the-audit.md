# T113: nodes refuse for longer than some trials of the audit allow

- **Kind:** `not_ready` without need
- **Summary:** After a holder returns or a cut heals, a node can refuse 404s for tens of seconds too long. It can also refuse digests while its peers restart in quick succession: about a tenth, with a restart every 6 s.
- **State:** open. Nothing is lost or denied.
- **Found by:** The audit, on crowded processors.
- **How it shows:** These are single runs from after the [fixes of H85](../../decisions/spreading-doubt.md), which did not cure it.

  | Trial | Result |
  |---|---|
  | `doubt` | Nodes were ready 13.5 s after the only holder was back, where 10 are allowed |
  | `netgroups` | One node refused four listings without an allowed cause |
  | `payees` | Two nodes said `not_ready` without one, the first of them once |
  | `tumult` | In one run of 16, before any fault, a node refused for a second, most likely since both its outbound peers said that they were behind |
  | `discovery` | Passed |
  | `nicked` | Ran out of time. On `1fed92c7`, without its excuse for T33, all five nodes refused without an allowed cause. The first refused a digest while its peers restarted 2 s apart |

- **Cause:** Not traced. They may have several. The time in `doubt` fits the 11.5 s for which a listener that has no whole outbound peer waits for its former diallers.
- **Tried:** Refusals beside restarts were [traced and cut](../../decisions/which-doubts-bind.md). In the story of ordinary life, healthy nodes still refuse 2 to 8% of digests where no debt lasts.
  Most are for a restarted peer whose debtors have yet to link again. A sixth are for a link that ended during the comparison, which is not begun anew.
  On real nodes most refusals beside restarts were [T278](../closed/T278-stop-under-load-leaves-debts.md). Two runs without a lasting debt now refuse 5.1 and 7.3% of digests, where two refused 13.5 and 16%.
  In one run each since then, `doubt` and `netgroups` passed, and `nicked` failed as before.
- **Measured again:** In the story of ordinary life, seed 2 refuses 1.9% of 404s and 9.9% of digests. The trials were not run again.
- **Test:** `they_should_refuse_one_in_twenty_at_most_even_beside_deaths` is expected to fail. CI does not run the trials.
