# H126: a running `submit` never removed a file from its outbox

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** A run that reads a pipe kept every file, so the folder grew without bound.
- **Cause:** As in [N134](N134-running-submit-misses-the-outbox.md), it listed the folder only at its start.
- **Fix:** It also does so once a minute.
- **Test:** The case `running_submit_never_cleans_its_outbox`.
- **Cost:** Reading the input waits meanwhile.
