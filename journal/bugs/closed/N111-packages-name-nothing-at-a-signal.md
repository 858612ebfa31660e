# N111: a signal ends a program, and its packages name no payment

- **State.** Fixed where there is `/bin/sh` and `awk`, and in Node from 20.16 on.
- **Found by.** Testing of the clients.
- **How it showed.** Of 5,000 submissions, 1 to 58 were stored. The rest were never sent, and no ID was named. None had been confirmed.
- **Cause.** TypeScript named only what had already failed. Neither package sees a signal that the program does not handle.
- **Fix.** TypeScript also names what is under way, which mends `process.exit` and uncaught exceptions. A program that handles the signal and exits is covered in both languages.
  For any other death, each package tells one `awk` process what is under way, which names the rest when its pipe ends. That costs two writes for each payment. A kill of the whole container ends that too, so a wallet that must survive one saves what `wrap` gives.
- **Test.** The case `packages_name_nothing_at_an_exit`. `packages_name_nothing_at_a_signal` has the signals.
- **Not built.** Handlers of the packages' own. In both languages those run only when the main thread is free, so SIGTERM would no longer end a program that is stuck in a loop or in foreign code.
