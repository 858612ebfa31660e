# T100: a node whose uplink turns too thin resets links to sound peers

- **Kind:** Stops, warnings and costs
- **Summary:** A node whose uplink turns too thin resets links to sound peers, which are then made again. *No fault needed.*
- **State:** open. `9969ad98` did the same. The links are made again, and nothing is lost.
- **Found by:** reading the documents against the promises.
- **How it shows:** In a story. A listener is offered three times its line, and closes links on which less than 1 MiB waits, though their peers read all that comes. Slowness is to close no link.
- **Cause:** That is its only way to take back what it has queued in the kernel, so that its own clients' payments can leave.
- **Tried:** Not closing them, with [T2](T2-accepted-before-noticing.md). Delivery was then slower on most seeds.
- **Test:** `protocol: a_thin_uplink_should_close_no_link` is expected to fail.

## Closing none, again

With no link closed (`0d2d4472`) the story passed. But a capped node accepted too little in `what_the_operators_cap_holds_back_is_not_announced_again_and_again`, and p99 behind the kernel's shaper was 7.9 s against 6.0, in one run each.
In five runs of the real `thin-listener` it was 7.5 to 9.8 s, against 8.0 to 8.9. So only the links of peers that are pulling late submissions are now spared, which [N26](../closed/N26-thin-uplink-between-peers.md) needed.
