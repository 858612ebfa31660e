# H513: a node aborted when no thread could be started

- **State.** Fixed.
- **Found by.** Testing of deployments.
- **How it showed.** At its user's limit of processes, an idle node aborted at the next digest.
- **Cause.** Tokio ends blocking threads that have been idle for 10 s, and panics if it then cannot start one. So does a runtime of several threads as it is built, which a busy link did.
- **Fix.** The two runtimes start a reader each and keep all that they start, so Tokio queues the work. Threads for submitters and busy links may fail to start, and use those readers. At a start or in a command, that panic becomes an error and an exit status.
- **Not chosen.** To try a thread before Tokio does is a race with the user's other processes. A pool of our own would have to copy Tokio's shutdown and its paused clock for tests.
- **Test.** The case `node_aborts_when_no_thread_can_be_started`. Once, by hand, two nodes at the limit took and passed on 400,000 payments of 1 kB. The catch-up took 7.7 s, and 4.5 s without the limit, on crowded cores.
- **Cost.** Up to ten idle threads stay. A busy link is given to the worker with the fewest, where workers used to steal from each other.
