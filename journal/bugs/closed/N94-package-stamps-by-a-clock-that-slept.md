# N94: After a suspend, the packages stamped 30 s of payments in the past

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** If no node answered just after waking, 20 of 20 later payments never arrived.
- **Cause:** They counted on from an old reading by the monotonic clock, which had slept, and marked that as fresh.
- **Fix:** A reading is void once this machine's two clocks have drifted a second apart. `submit` then raises `Unavailable` until a node answers.
- **Test:** The case `package_stamps_by_a_clock_that_slept`.
- **Cost:** A step of the system's clock during an outage also gives `Unavailable`.
