# N101: a banned pin stopped all visits and dials through a balancer

- **State.** Fixed.
- **Found by.** Testing of the operator's tools.
- **How it showed.** Two pairs of listeners stayed apart for the 240 s that were watched.
- **Cause.** Each dial that ended in a ban held those off for one or two minutes, and the pin was dialled every 15 s.
- **Fix.** A pin's dial that ends before the greeting holds nothing off.
- **Test.** `a_banned_pin_does_not_stop_the_dials_through_a_balancer`, and the case `banned_pin_keeps_listeners_apart`.
- **Cost.** None.
