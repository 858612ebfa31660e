# T192: `submit` gave up on most of a file while its node served

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** Of 600 lines at 10 a second, about 250 got an ID.
- **Cause:** The patience of a whole batch ran out while its lines waited their turn.
- **Fix:** A busy submission's patience begins anew when another gets through that was made before its first patience ended. Only so many are, so it still ends. At a limit, batches are short.
- **Test:** The case `submit_gives_up_while_its_node_serves`; the row `burst_outlasts_the_patience` of `clients/tests/faults.py`.
- **Other options:** `46b457e1` silently stamped anew the lines that no node had looked at. That is safe, but a second envelope is promised only once the nodes find the first too old, so it was removed.
- **Cost:** If the first batch holds over `max-clock-error` of the allowance, its last lines are wrapped anew, with a warning each, at half the rate: 200 lines at 10 a second, with 5 s allowed, took 35 s.
