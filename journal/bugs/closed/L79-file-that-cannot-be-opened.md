# L79: a file that the node could not open got the all-clear, and was deleted unread

- **State:** fixed.
- **Found by:** holding the store's reads against [L77](L77-failed-read-at-a-start.md)'s rule.
- **How it showed:** On the simulated disk. A backup that the node's user may not open was renamed over a mended segment. The store vouched for its folder. One that came back under a free name went into quarantine, but its payments were denied.
- **Cause:** An `open` that failed counted as "nothing has changed". In quarantine it ended the listing before anything was put in doubt.
- **Fix:** Only a file that is not there counts as none. Any other withholds the all-clear, and goes into quarantine in place of being deleted or replaced. There it is logged, leaves all earlier stamps in doubt, and is tried every 5 s.
- **Test:** `a_file_that_cannot_be_opened_is_neither_vouched_for_nor_deleted`, and the next.
- **Cost:** A node now starts beside such a file in quarantine, where it refused to. The file stays until it can be opened.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
