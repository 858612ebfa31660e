# Files copied into the pool

A backup that was put back lost payments, its own or newer ones.

**How it went.** A copy that paused passed for damage ([L15](../bugs/closed/L15-removed-while-being-copied-back.md), [L32](../bugs/closed/L32-copy-that-pauses-often.md)). One that replaced the active segment hid later OKs ([L52](../bugs/closed/L52-another-file-under-the-name.md), [L55](../bugs/closed/L55-copy-in-place-hides-later-oks.md), [L57](../bugs/closed/L57-oks-inside-a-copy.md)). Copies of another pool or history were destroyed, or taken without their parents ([L22](../bugs/closed/L22-segments-of-another-pool.md), [W129](../bugs/closed/W129-copy-without-its-parents.md)).

**What it taught.** No rule can tell a paused copy from a damaged file. With two writers in one folder, the store has to guess what the operator means.

**What ended it.** [Only the node writes in its pool](../decisions/only-the-node-writes.md), and the operator has [a command](../decisions/import.md).
