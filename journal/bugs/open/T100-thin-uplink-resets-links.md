# T100: a node whose uplink turns too thin resets links to sound peers

- **State:** open. `9969ad98` did the same. The links are made again, and nothing is lost.
- **Found by:** reading the documents against the promises.
- **How it shows:** In a story. A listener is offered three times its line, and closes links on which less than 1 MiB waits, though their peers read all that comes. Slowness is to close no link.
- **Cause:** That is its only way to take back what it has queued in the kernel, so that its own clients' payments can leave.
- **Tried:** Not closing them, with [T2](T2-accepted-before-noticing.md). Delivery was then slower on most seeds.
- **Test:** `protocol: a_thin_uplink_should_close_no_link` is expected to fail.
