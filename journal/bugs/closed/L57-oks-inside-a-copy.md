# L57: OKs that are written inside a copy are lost at a restart in the next moment

- **State:** fixed. It was left of [L55](L55-copy-in-place-hides-later-oks.md).
- **Found by:** the attack on the fix of L55.
- **How it showed:** A sealed segment was copied over the active one. The node confirmed 40 more, and was killed 20 ms later. It denied them all.
- **Cause:** It had noticed the copy, but not yet moved on, and the start believed the copy's index.
- **Fix:** Before a sync, a byte is put behind such a copy, so that the file no longer ends in an index.
- **Test:** The store's `what_is_synced_inside_a_copy_outlasts_a_kill_in_the_next_moment`, and the case `oks_inside_a_copy_are_lost_at_a_quick_restart`.
- **Cost:** One more `stat` for each sync.
