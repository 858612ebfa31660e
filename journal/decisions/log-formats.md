# Handing the log's formats to libraries

**Status:** current, but for [the journal](#a-thread-of-its-own).

- **The problem.** The node wrote its own text, JSON and journald lines, so that it could limit, cut and escape them in one place. That was code to maintain, and journald got no real fields.
- **The choice.** `tracing-subscriber` and `tracing-journald` write them. What stays ours is a rate limit for each place that logs, and three lines that keep a line break out of the text format.
- **The evidence.** No measurement settled it. Three behaviours had to change, because a layer can drop an event but cannot alter it.

## What changed

- **The count of lines left out** was a field of the next line. It is now a line of its own, once a minute. That is better too: after a burst
  that ended, there was no next line, and the count was never told.
- **Values are no longer cut** at 400 characters. All that a peer can get into the log is a network's name or an address, and their parsers bound those.
- **A warning gives its cause in its message.** `journalctl` shows no fields unless it is asked, so `not ready` would have come without its reason.

Wrapping each event in a new one would have kept the first two as they were. It needs `FieldSet::value_set`, which `tracing` hides from its
documentation, and about as much code as it replaced. Not built.

The same token bucket had been written out three times: here, for inbound handshakes, and for the client's warnings. All are `governor` now, without its
default features, which add a calibrated clock and a concurrent map that none of them needs. The protocol keeps its own, since time is an argument there.

## A thread of its own

A log that took no writes hung whichever thread logged next ([H128](../bugs/closed/H128-stalled-log-hangs-the-node.md)). These were weighed, and only the last was built.

| Option | Why, or why not |
|---|---|
| Standard error in non-blocking mode | The flag is shared with every process that has that pipe, and a file ignores it |
| `tracing-appender` | It drops the newest lines, which say why a node has ended, and does not serve the journal |
| A queue of our own, which drops the oldest | About 100 lines. `tracing-journald` sends on the caller's thread and does not give its records out, so their encoding is ours again, with the same fields |

Whoever logs still waits for the line, but all together for no more than 0.1 s a minute. So a sound log has each line before the answer or the kill that follows it, as it always had.
