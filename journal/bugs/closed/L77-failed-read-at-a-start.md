# L77: a failed read at a start ended a paused copy

- **State:** fixed. It was left of [L76](L76-failed-read-ends-a-paused-copy.md).
- **Found by:** the attack on the fixes of the store.
- **How it showed:** The store sealed a file that was still being copied back, and 58 of 1,000 payments were lost when the copy went on. A whole file that was renamed over a paused copy was denied for seconds.
- **Cause:** A failed read of the header of a `.rest`, of the roll or of a trailer passed for damage to it.
- **Failed attempt:** Trying the first two four times in a fifth of a second. A longer failure still passed for damage.
- **Fix:** One rule: a read that failed proves nothing about a file. Every read and every `open` of a start, a repair, a deletion and the all-clear was held against it, which also found [L78](L78-failed-read-hollows-a-segment.md) and [L79](L79-file-that-cannot-be-opened.md).

  | What cannot be read | Now |
  |---|---|
  | A trailer or directory | It is not known whether the file is sealed, so it is not joined to a `.rest`, and does not lose that |
  | A `.rest`, also if it is damaged | The file is not sealed, but joined to a new one |
  | The roll, also if it is damaged | The entries stand in for it, even if there are none |
  | The watermark | The newest segment is neither cut nor sealed, and whatever follows its last record counts as damage |
  | What a mended segment has dropped, or that segment's end | If it is not sealed it goes into quarantine, since it may be an older form |
  | A file that has no place in the log | It keeps its name |
  | The address book | What it has is added to the next save, and an empty book does not replace it |
  | The node's other small files | They are tried four times. Then each has its second copy, or counts as damaged, as before |

- **Test:** The store's `unread.rs`, and `a_book_that_a_start_could_not_read_is_not_forgotten`. The case `failed_read_at_a_start_ends_a_paused_copy`, also with `--roll`, which CI runs.
- **Cost:** A start that cannot read the watermark keeps the newest segment as an unfinished file. A bad sector at the end of a mended segment puts its file in quarantine, where it was only indexed anew.
- **Left:** A segment whose own file fails for over 5 s while the rest of the disk works is mended without it, and that file goes into quarantine. A copy that then goes on by name is [L15](L15-removed-while-being-copied-back.md)'s damaged original.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
