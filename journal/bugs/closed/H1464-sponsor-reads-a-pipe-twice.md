# H1464: a sponsor could not take its files from a pipe

- **State:** fixed.
- **Found by:** a trial of a network with an owner, as a new user.
- **How it showed:** `--customers <(...)` ended with "there is none". With a named pipe the sponsor hung, and ignored SIGTERM.
- **Cause:** It read both files twice, on the thread that awaits signals.
- **Fix:** It reads them once, on another thread, and warns if that takes over 5 s.
- **Test:** The case `sponsor_says_that_piped_customers_are_none`.
