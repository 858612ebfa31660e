# T830: on 32 links, a surge that fills the lines ends later since the mark

- **Kind:** Late payments
- **Summary:** With 32 links on full lines, clients are served again 10 to 15 s after a mild surge, and delivery can take 15 s at p99. *No fault needed.*
- **State.** Open. It came with [the mark](../../decisions/the-mark.md). Nodes with 16 outbound links or fewer are spared.
- **How it shows.** These are seeds 21 to 23 of `tidewire-lab sim scenarios/overload-mild-surge.toml --nodes 90 --rate 250 --set load.mean_size=1600`.

  | | `7fa8e656` | With the mark |
  |---|---|---|
  | Clients are served again after | 6 to 9 s | 10 to 15 s |
  | Delivery at p99 | 6.7 to 6.9 s | 6.3 to 14.9 s |
  | Needless `busy` | 0 | Up to 1.7% |
  | Overhead | 45 to 51 B | 29 to 34 B |

- **Cause.** Probably the mark hides how far behind a node is. Nodes gave the flood up 3 or 4 times in a run, where they had done so 22 to 28 times, and pulled a fifth as much.
- **Tried.** Telling no mark without a cause while admission is limited restores the old figures, but takes the crowded simulation from 4.8 s at p99 to 17.8. Judging "behind" without allowing for the mark did not help.
- **Test.** None of its own. `listeners_do_not_turn_away_the_nodes_that_a_surge_has_put_behind` is marginal, probably for this reason. With the mark beside debts, one form of the code had 0.95% `busy` there, and resumed after 14 s for a limit of 10.
