# T102: while reads hang, `busy` takes 15 s

- **State:** open.
- **Found by:** comparing the documents, one of which gave this as the rule.
- **How it shows:** A disk neither reads nor fails. Whoever needs it gets `busy` after 15 s, where a second is promised. Once the relay's thread hangs too, new submissions do get it within a second.
- **Cause:** Nothing tells a read that hangs from one that is slow, or that waits for a thread or a processor.
- **Tried:** Nothing. A limit of a second would refuse the reads and the repeats of every node that is merely crowded, which is likelier. A cure has to time the read itself, and not the wait for it.
- **Test:** `and_should_do_so_within_a_second`, in the node's `disk.rs`, is expected to fail.
