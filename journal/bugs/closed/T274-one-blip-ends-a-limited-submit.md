# T274: under a limit, one failed request ended a long run of `submit`

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** A node restarted in 0.5 s, in a run that was older than its patience. `submit` ended at once with status 3, and 430 of 700 paid.
- **Cause:** A line's patience ran from when it was read. Others' progress renewed it only in a round in which it got `busy`, so a line that had long waited its turn had none left for any other setback.
- **Fix:** Progress renews it after every setback but one for its own stamp or parents. The packages did that already.
- **Test:** The case `submit_gives_up_at_one_blip_under_a_limit`.
- **Cost:** A payment that alone gets no receipt is given up later, while others get through.
