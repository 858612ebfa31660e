# W327: a lone listener told its followers `overdue` on every page

- **State.** Fixed.
- **Found by.** Testing of the fixes of keeping.
- **How it showed.** From a `ttl` after the start of a first node with `--listen`, followers that had read everything were warned of expiry.
- **Cause.** The fix of W296 made such a node never count as caught up. So it took no checkpoint, and its cursors kept the date of its start.
- **Fix.** Its checkpoints are dated as before. It still denies nothing, and its pages say `partial`.
- **Test.** The case `lone_listeners_followers_are_told_overdue`. The tests of feeds had moved to nodes that do not listen, and so missed it.
- **Cost.** None.
