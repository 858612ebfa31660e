# W261: nodes deny the backlog of a slow peer, if their other peers are prompt

- **State.** Fixed. It came with [the new readiness](../../decisions/one-cover.md), and was in no release.
- **How it showed.** One of ten real listeners accepted 6,000 payments during a cut of 15 s, and had an uplink of 40 kB/s. Its peers were asked for them ten times a second.
  These are their wrong answers from 5 s after the heal, when it was linked and delivering. Each is one run.

  | | `0fd45181` | `e5097e9a`: 404s | Short digests |
  |---|---|---|---|
  | As described | None | 10 | 2 |
  | With four times the queue | None | 14 | 1 |
  | With stamps 100 s ahead | None | 180, about nine in ten for 25 s | 186 |
  | With no cut, at 20 kB/s, from 5 s after its last OK | None | 5 | 2 |

- **Cause.** Beside six prompt outbound peers, a slow one did not count as ahead, and a question did without its reply. What it had shown counted only where it had far more, and for stamps over 11 s old (`readiness/ahead.rs`).
  No earlier trial with a slow holder had enough nodes for that.
- **Fix.** That rule is gone, so [T180](../open/T180-starved-machines-stop-answers.md) is open again.
- **Test.** `protocol: a_slow_holders_backlog_is_not_denied_though_all_other_peers_are_prompt`, and the case `slow_holder_among_prompt_peers_is_denied`, which gave 97 404s and 151 short digests in 400 tries, and none on `0fd45181`. A first form, with half of the stamps old and a longer queue, passed on both.
