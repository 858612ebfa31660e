# N47: a dialler whose clock showed 1970 kept a new listener from admitting a child

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** The listener took that time for its own. It waited for a parent that had expired, although an honest dialler had come since.
- **Cause:** The honest dialler ended the refutation, but it took most inbound peers to confirm the clock, so hiding stayed in 1970.
- **Fix:** An inbound peer's earlier time is not credible once another peer confirms the clock, and hiding goes only by what is credible. [W115](W115-one-dialler-discredits-five.md) has one exception.
- **Test:** The case `dialler_in_1970_stalls_a_new_listener`, and `protocol: a_dialler_in_1970_keeps_a_new_listener_from_nothing_once_another_peer_confirms_its_clock`.
- **Cost:** A new listener that is ahead, and has no outbound peer, is not refuted while one dialler shares its error. What it accepts then is late, and it denies what has expired by its clock.
