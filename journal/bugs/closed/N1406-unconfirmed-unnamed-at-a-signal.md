# N1406: a signal left some unconfirmed payments unnamed

- **State:** fixed.
- **Found by:** a test of the clients and connectors.
- **How it showed:** A payment that a node held had ended as `Unconfirmed`, the program had yet to look at it, and SIGTERM left no word. On Node.js before 20.16, or without `awk`, nothing was named at all.
- **Cause:** The process that names payments was told that each was finished, whatever its result. TypeScript started it by `getBuiltinModule`, which is newer than the README's 20.3.
- **Fix:** An unconfirmed payment stays on its list until its result is looked at, for up to 20,000; more are named at once. Older Node.js gets the module by an import. Without `awk`, the shell keeps the list.
- **Test:** The case `unconfirmed_payments_go_unnamed_at_a_signal`; `clients/tests/signals.py`, which hides `getBuiltinModule`. It was also run on Node.js 20.5.
