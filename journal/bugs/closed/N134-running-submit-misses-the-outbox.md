# N134: a running `submit` did not send an ancestor that came into its outbox later

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** Another run got the parent accepted, and that node died. The child failed, with the advice to use `--outbox`.
- **Cause:** It listed the folder only at its start.
- **Fix:** It looks for each parent that it neither remembers nor has drafted itself, as Python does.
- **Test:** The case `running_submit_does_not_see_the_outbox`.
- **Cost:** Three calls to the file system for each parent that is not there.
