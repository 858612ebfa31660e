# L46: a pool that was moved back was used under other settings

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** By the runbook's steps alone: a pool was set aside, the node started afresh under another `network` and a shorter `ttl`, and the pool was moved back. The node started without a word, deleted an only copy, and poured another payment into the new network.
- **Cause:** The record of the settings lay beside the pool, and was rewritten whenever the pool in that place was empty. Nothing tied it to a pool.
- **Fix:** The settings are the pool's *label*, the name of an empty file within it. Earlier releases ignore that, and it does not keep their stops from giving the all-clear.
  The file `network` is still kept for them, and now names the pool's tag. So it stands in for a label that is lost, and shows that a pool without one has come from elsewhere. That needs `adopt`.
  A `network` that an earlier release has written names no pool, and counts as well as the label.
- **Test:** The case `pool_moved_back_is_used_under_other_settings`; the node's `a_pool_that_is_moved_back_brings_its_settings_along` and the next.
- **Cost:** One more file in `pool`. A pool that an earlier release has set aside needs one `adopt` when it is moved back. So does one whose settings were changed after going back to such a release, since that cannot be told from another pool's having been in its place.
