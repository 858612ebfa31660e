# N119: banned seeds stopped all visits and dials through a balancer

- **State.** Fixed. It was what the fix of [N101](N101-banned-pin-keeps-listeners-apart.md) left.
- **Found by.** Testing of the operator's tools.
- **How it showed.** Two pairs of listeners, each with four seeds whose keys were banned, stayed apart for the 600 s that were watched.
- **Cause.** Each dial that ended in a ban held those off. That fix excepted only pins, but seeds too are dialled for good.
- **Fix.** The rule is turned round. Only a peer that has greeted holds them off, or one that such a dial has itself met.
- **Test.** `banned_seeds_do_not_stop_the_dials_through_a_balancer`, and the case `banned_seeds_keep_listeners_apart`.
- **Cost.** None.
