# W2: a node stayed ready, and denied, through a pause of under 2 s or a suspend

- **State:** fixed.
- **How it showed:** Asked as it woke, it denied what all others held.
- **Cause:** Only gaps of 2 s on the steady clock counted, and the API could run before the driver.
- **Fix:** A gap of over 250 ms on either clock ends the proof, and the API distrusts a word of the driver that is older. A short pause is made up for by covering the outbound peers, without the waits of a return.
- **Test:** `after_a_pause_of_any_length_a_node_is_not_ready_without_what_it_missed`, `a_sleep_that_stops_the_steady_clock_is_a_pause_too`, `a_node_whose_relay_stands_still_denies_nothing`; the case `suspend_goes_unnoticed`.
- **Cost:** See [W1](W1-denials-while-behind.md).
