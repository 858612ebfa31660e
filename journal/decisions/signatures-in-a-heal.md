# Checking signatures in a heal

**Status:** current. It changes the threads and chunks of [validator](validator.md).

- **The problem.** With the example rule, a trial as a user found that a node on two cores took 36 to 42 s to make up 90 s of the peak, against 8 s without a rule.
- **The choice.** A thread for each core. A backlog gets what new payments leave. An outbound link reads up to 384 kB ahead, and all the history in that is checked at once.
- **The number.** 18.5 s on a busy machine, and 10.5 s when that was nearly idle.

| Step, one run each, development build | Healed after | CPU |
|---|---|---|
| Both cores, each message divided between them, and new payments first | 25.9 s | 34 s |
| And reading ahead, in batches of up to 512 | 18.5 s | 28 s |
| The same, with little else on the machine | 10.5 s | 16 s |

The first row includes the faster pulling of this release, and `c1710f9c` was not run again. The trial had 30 s with two threads alone.

The roofline is the rule's own cost on two cores. The node kept three quarters of both busy. The rest is lost while a link decodes and hands on what has passed.
Letting a link go on reading during a check would gain that, and was not built: messages would have to wait in a second queue to keep their order.

New payments go ahead of every link's backlog at the validator. On their own link they still wait for the history that came before them.
