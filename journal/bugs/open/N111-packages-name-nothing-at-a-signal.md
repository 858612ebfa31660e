# N111: a signal ends a program, and its packages name no payment

- **Kind:** Payments that may never arrive
- **Summary:** If a signal that it does not handle ends a program, the packages neither send nor name its unconfirmed payments. Handle SIGTERM, and in Node also SIGINT, by exiting.
- **State.** Open for signals.
- **Found by.** Testing of the clients.
- **How it showed.** Of 5,000 submissions, 1 to 58 were stored. The rest were never sent, and no ID was named. None had been confirmed.
- **Cause.** TypeScript named only what had already failed. Neither package sees a signal that the program does not handle.
- **Fix.** TypeScript also names what is under way, which mends `process.exit` and uncaught exceptions. A program that handles the signal and exits is covered in both languages.
- **Test.** The case `packages_name_nothing_at_an_exit`. `packages_name_nothing_at_a_signal` is expected to fail.
- **Not built.** Handlers of the packages' own. In both languages those run only when the main thread is free, so SIGTERM would no longer end a program that is stuck in a loop or in foreign code.
