# H516: commands ignored SIGTERM in a container

- **State.** Fixed.
- **Found by.** Testing of deployments.
- **How it showed.** `tidewire watch` as process 1 ran on until it was killed.
- **Cause.** Linux gives process 1 only the signals that it has a handler for, and that holds for one that it sends itself.
- **Fix.** As process 1, every program exits at SIGTERM and SIGINT with 128 plus the signal's number, until it listens for them itself. `submit` ends so too.
- **Test.** The case `watch_in_a_container_ignores_sigterm`.
- **Cost.** None.
