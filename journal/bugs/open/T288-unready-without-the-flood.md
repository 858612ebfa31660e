# T288: with `--upstream 0`, late stamps keep nodes unready after a restart

- **Kind:** `not_ready` without need
- **Summary:** With `--upstream 0`, late stamps can keep nodes unready after a restart.
- **State:** open. No answer is wrong. `16d6c9c3` has it.
- **Found by:** Testing of the record of clients' requests.
- **How it shows:** Five nodes without the flood, with clients up to 90 s behind. From 30 to 60 s after one restart, `/readyz` is 503 in 40 to 50% of looks.
- **Measured again:** 120 of 150 looks, in each of two runs.
- **Cause:** Traced. `is_old` in `readiness/deliveries.rs` goes by the stamp, so new payments that are pulled pass for a backlog that is pouring in. Each node is then behind the one that feeds it for as long as the load lasts, and three of the five never end their catch-up.
  Without the flood, nothing that a peer sends tells a late stamp from an old payment.
- **Attempts:** None.
- **Test:** The case `late_stamps_keep_nodes_without_the_flood_unready` is expected to fail.
