# T2084: a Node.js program whose sentinel could not start tried again for each payment

- **State:** fixed. No release has had it. W2078's fix caused it.
- **Found by:** a test of the newest fixes to the clients.
- **How it showed:** Without `/bin/sh`, a burst of 5,000 payments took 41 s for 0.2, and held 5,000 files. At a limit of processes, 10,000 took 34 s for 0.7.
- **Cause:** Each payment wrote all IDs to a new file, and spawned again. Node.js says only in a later tick why a spawn has failed, so even a hopeless one was repeated.
- **Fix:** After each failed spawn, twice as many payments go by before the next. A timer also tries once a second while payments are under way. A timer alone would never fire within a burst, and a count alone would leave a program that pays no more without a sentinel.
- **Test:** The case `typescript_sentinel_starts_after_a_shortage` counts the spawns. `typescript_burst_without_a_shell_forks_for_each_payment` and `typescript_burst_at_a_limit_of_processes_stalls` time them.
- **Cost:** After a shortage that made a spawn fail, the sentinel can come a second late, or later if the program does not yield. A kill before then names nothing.
