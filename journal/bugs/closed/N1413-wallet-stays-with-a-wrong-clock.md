# N1413: wallets stayed with a sponsor whose stamps every node refused

- **State:** fixed.
- **Found by:** a test of networks with an owner.
- **How it showed:** A sponsor's clocks had stopped with its machine. Every `pay` failed on `clock`, and the standby was never asked.
- **Cause:** A wallet passed a sponsor over only for a void.
- **Fix:** If each node that is reached says `clock` to a fresh endorsement, whether it is behind or ahead, the wallet passes that sponsor over and signs again. It does so only while every request is known to have stored nothing. Otherwise the error is the usual one, and only later calls go to the standby.
  - *Rejected:* to compare each stamp with the nodes' time before it is sent. That needs no proof, but adds a status to every run of `pay`, and a wait to every call while a node is silent.
- **Test:** `a_sponsor_that_is_behind_is_passed_over`, `so_is_one_that_is_ahead` and `nothing_is_signed_again_that_a_node_may_hold`, for all three wallets.
