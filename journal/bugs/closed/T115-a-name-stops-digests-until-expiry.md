# T115: an ID that never comes stops digests until it expires

- **State:** fixed for a stranger. A name from an outbound peer, or from a dialler that has delivered anything or was there during a catch-up, still stops digests until expiry. That is now listed under [T33](T33-unproven-for-a-lifetime.md).
- **How it shows:** A peer names an ID and never delivers it: it has lied, or has lost its only copy. The node then refuses digests and whole listings that cover that stamp, for up to a lifetime. If the peer was outbound, so do the node's own peers. Other 404s, `/readyz` and `partial=true` still answer.
- **Found by:** the author of names, for a stranger. Worlds 1200124 and 1400030 of the search on real nodes ended with such refusals, after a capped holder had been wiped or given an old folder. Their names were not looked at, so that they are this bug is inferred.
- **Cause:** A holder that has lost a payment, one that will be back with it ([W184](W184-what-a-dialler-has-shown.md)), and a liar all give the node the same inputs. It prefers a refusal to a digest that leaves a payment out.
- **Way out:** Stop the node, and remove `missing.txt`.
- **Fix:** A stranger's name stops digests while it stays, and for 30 s more. The ID itself is never denied.
- **Failed attempt:** Taking every dialler that has delivered nothing for a stranger brought back a part of W184 (`nor_what_it_has_shown_during_a_catch_up_once_it_has_gone`).
- **Cost:** An honest dialler that names its first payment and dies sends the same bytes. A digest leaves that payment out after 30 s, as `c1710f9c` did at once.
- **Test:** `digests::nor_does_it_stop_that_nodes_own_for_long_though_it_is_never_denied`.
