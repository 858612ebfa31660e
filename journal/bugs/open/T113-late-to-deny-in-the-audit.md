# T113: nodes refuse for longer than some trials of the audit allow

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
- **Tried:** Nothing.
- **Test:** Those trials, which CI does not run.
