# L56: a stop gives its all-clear while the node keeps hidden payments that no peer has

- **State:** fixed.
- **Found by:** the attack on the fixes of L49 and T58. Before those, the node deleted them outright.
- **How it showed:** A node accepted 20 payments while its three peers were down. Its clock jumped three hours, with that of the one peer that came back. It hid the payments and kept them, but its stop said that the pool may be removed.
- **Cause:** The handover took the present peers' word for the time as enough. Deleting also heeds the word of those that have left.
- **Fix:** No all-clear is given while any word holds deleting back and something hidden is kept.
- **Test:** `protocol: a_node_gives_no_all_clear_while_it_keeps_what_it_hides_for_the_word_of_peers_that_have_left`, and the case `all_clear_for_what_a_left_word_keeps`.
- **Cost:** A node that has really slept, and has lost half of its peers meanwhile, warns at a stop for up to a lifetime.
