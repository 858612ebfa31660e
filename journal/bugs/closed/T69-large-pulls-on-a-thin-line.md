# T69: a backlog under one stamp held up the flood on a thin line

- **State.** Fixed. It came with the fix of [N39](N39-own-pulls-starve-answers.md), and was in no release.
- **Found by** an attack on that fix.
- **How it showed.** A node behind 240 kbit/s had missed 100,000 payments with one stamp. Live payments took 21 to 59 s to reach it meanwhile.
- **Cause.** Each pull asked for enough to pay for the peer's reading of the slice, whatever the window. That was 27 s of the line.
- **Fix.** It asks for no more than four times what the window has earned, and only once that is 256 and the last answer was prompt (`repair/pulls/source.rs`).
- **Test.** `audit/cases/large_pulls_hold_up_the_flood.py`. It has no story yet.
- **Cost.** Such a slice takes a few round trips more to get going.
- **Failed attempts.** Without the 256, the case failed in three runs of six, at 11 to 12 s.
