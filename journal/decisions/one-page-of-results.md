# A page of results that nobody writes

**Status:** replaced. Making all its runs took some 80 core-hours, so the page stayed at 0.1.0 while the product changed. [The present page](../../docs/results.md) is short, and written from the journal.
The script and the generator are in `fc53bb51`.

- **The problem.** Figures were copied by hand into three pages as they came. Those grew to 12,000 words, from dozens of commits and two designs, and called a run a failure whether it had broken a promise or missed a tighter aim of ours.
- **The choice.** One script keeps each report under its name and commit, and `tidewire-lab results` writes [the page](../../results/archive/0.1.0/README.md) from all that are there. A test fails if the page and the reports differ.
- **The evidence.** No measurement settled it. The README had come to leave out a heal of 35 s and a growth of 46%, both of which were on those pages.

## The options

Only the last was built.

| | Why not |
|---|---|
| Rewrite the pages by hand for each release | Whoever copies figures also chooses them |
| Give each scenario only the promised limits | Then nothing would notice p99 going from 1 s to 9 |
| Give each limit a second value, in every scenario file | The promises are the same for all, and 75 files would repeat them |
| **Judge a failed verdict again, against the promises** | `lab/scenario/src/report/promises.rs` has the rule, and it reads old reports too |

## What it does not do

- An aim that no scenario file has as a limit, such as the CPU against the first design's, is stated above its table and not judged.
- The README's few figures are still copied by hand, into one section.
- Measuring again replaces a report, so only the history of the repository shows that a run was repeated.
