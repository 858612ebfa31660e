# L53: the runbook's way to put a file back overwrote confirmed payments

- **State:** fixed.
- **Found by:** Testing of the fixes to the operator's tools.
- **How it showed:** A running node's newest segment was moved away. The node wrote it again, with 50 later OKs. It was stopped, the file was put back as the runbook said, and those 50 were gone.
- **Cause:** The runbook had the file renamed to its own name, first in words and then as commands for [L15](L15-removed-while-being-copied-back.md). A node that is stopped cannot defend what has that name.
- **Fix:** The file gets a new name in quarantine. That replaces nothing, and the node salvages what it lacks.
- **Renaming it into place** was promised to be safe, and is again: see [L64](L64-copy-over-a-segment-written-again.md).
- **Test:** The case `putting_a_file_back_overwrites_confirmed_payments`; `a_file_that_is_put_back_takes_the_place_of_nothing`.
- **Cost:** A node that was stopped reports the segment as missing all the same, and lists what it salvages at the end of its log.
