# W1551: a short pause of a machine filed the whole pool as dead letters

- **State:** fixed.
- **Found by:** a test of the operator's tools.
- **How it showed:** A gateway was paused with its clocks for 6 s, with a `ttl` of 40 s. All 1,001 payments that it held became letters to be paid again, though all were delivered and 1,000 were its peers'. One peer's jump and a reboot did the same.
- **Cause:** A later word took back the confirmation of all that the clock had ever stamped, one stepped peer was enough for that, and all with those stamps was filed, whoever had accepted it and however long it then lived.
- **Fix:** [Four bounds](../../decisions/hearsay.md#what-a-later-word-takes-back). A later word doubts only what was accepted since most peers last agreed. A peer's step counts only if the node leaps as far. Only the node's own OKs are filed, and only if the leap left them under 30 s.
- **Test:** The case `pause_of_a_machine_makes_dead_letters_of_the_whole_pool` (also `--peer-ahead`), `clock/tests/accepted.rs`, and `a_leap_makes_no_dead_letter_of_what_peers_have_sent_nor_in_a_network_of_one`.
- **Cost:** At most a bit of memory for each payment in the pool. After a restart the node no longer knows which were its own, and files all with the stamps in doubt. If a peer was frozen with it, its own payments that the leap expires are still filed.
