# A manual of 25,000 words

**Status:** current.

- **The problem.** Each bug fix had added a sentence to the manual. At `2919f435` it had 56,000 words without the results, the API reference and the test vectors. Its glossary had 69 entries, and its changelog 7,000 words.
- **The choice.** Each page was written anew, for someone who has read no other. It says what a user or a peer can rely on, and leaves this implementation's timers to the head of each module.
- **The number.** The same pages had 24,850 words on the day of the change, the README 670 and the changelog 1,200, by `wc -w`.

Not all of that was cut. About 11,000 words were moved:

| What | To |
|---|---|
| The tests behind each promise, and the planted defects | [`audit/coverage.md`](../../audit/coverage.md) |
| The figures of broken limits, and the conditions of each undefended attack | [undefended](../undefended.md) |
| Our own terms | [glossary](../glossary.md) |
| All the runs of eclipses, and of a network forming | [discovery](discovery.md) |
| A bridge's answer to each fault | [Its README](../../crates/bridge/README.md) |

The exact waits of readiness, and the table of this implementation's choices, were dropped from the protocol page. They repeated the code's comments, and no peer depends on them. `git show 2919f435:docs/protocol.md` has them.

The promises were kept one for one, with their conditions. A dagger replaces each list of bugs, so that a bug is described only in the known issues.
