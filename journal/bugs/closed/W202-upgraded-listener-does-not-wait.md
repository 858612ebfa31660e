# W202: a listener that came from 0.1.0 did not wait for its diallers

- **State:** fixed. Diallers of 0.1.0 are now [refused](../../decisions/refusing-old-peers.md), and all others are back within the 18 s that a listener waits. The longer wait and both cases of this page are gone. `peer_of_the_first_release_is_refused` shows the refusal.
- **Found by:** The attack on the fix of [W196](W196-old-diallers-come-back-too-late.md).
- **How it showed:** A listener of 0.1.0 was down for 321 s, and was upgraded by the runbook. Once its first dialler was back, it denied for up to 14 s what the others held.
- **Cause:** [W172's fix](W172-no-list-passes-for-linked.md) knows that a folder has run by its saved time, and 0.1.0 saves none.
- **Fix:** `has-had-peers`, or any address that it has kept, shows that too. Nothing tells how long it was down, so it waits for as long as a dialler of 0.1.0 can take.
- **Test:** The case `upgraded_listener_does_not_wait_for_old_diallers`, and `node: so_they_may_after_one_that_kept_no_time_either`.
- **Left:** Its second run knows only its own short downtime, and waits for 18 s. It then denied 5 of 24 payments, for up to 9 s. `restart_during_the_upgrades_wait_denies` is expected to fail, and CI does not run it.
  Waiting for 33 s whenever the diallers are not known would end that, and was not tried.
- **Cost:** At its first start, such a listener gives its first 404 after 33 s, unless an outbound peer of a later release vouches for it.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
