# A stop's all-clear

A stopping node said that its pool could be removed, and held the only copy of something.

**How it went.** Two nodes vouched for each other ([L5](../bugs/closed/L5-stopping-together.md)). A peer promised what it had only damaged copies of ([L24](../bugs/closed/L24-promise-of-unread-damage.md)), or would expire early ([L25](../bugs/closed/L25-promise-by-a-clock-that-is-ahead.md)). Files in the folder were overlooked ([L18](../bugs/closed/L18-all-clear-overlooks-a-returned-file.md), [L23](../bugs/closed/L23-all-clear-overlooks-other-files.md), [L75](../bugs/closed/L75-all-clear-overlooks-a-like-name.md), [L80](../bugs/closed/L80-segment-under-a-wrong-name.md)). Once peers reread their pools first, the all-clear never came at the size of the peak ([T77](../bugs/closed/T77-large-pool-gets-no-all-clear.md)).

**What it taught.** A promise about another node's disk cannot be checked within a stop's five seconds. Each fix listed one more place where a payment could be.

**What ended it.** [A stop claims nothing](../decisions/a-stop-claims-nothing.md). A node is retired by [an import](../decisions/import.md), whose exit status rests on ordinary OKs.
