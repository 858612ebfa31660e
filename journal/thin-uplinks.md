# A node that is offered more than its uplink carries

**Decision:** the first hop returns a receipt for each batch. If 192 kB have been sent since the last whole batch whose receipt was
prompt, and the oldest of those is 1.5 s old, clients get a window: the node accepts only about as fast as receipts come. The code
is `flood/first_hop.rs`.

## The problem

Three things look alike from inside a node, and need opposite answers. With a thin uplink it must say `busy`. Cut off, it must go
on accepting. Besieged by peers that swallow what it sends, it must find the honest one. A cut is told apart by silence. The other two
differ only in that, in a siege, *some* peer would answer promptly. So the node searches before it concludes.

## What was tried

- **One peer for each batch.** It took 2 s to try 32, and the window had shut by then: attackers caused 9% of `busy`.
- **Waiting until all were tried.** That mended the siege, and took a thin uplink from 15 to 22 s, since all that is accepted in
  the meantime has to leave too.
- **Each batch in four pieces, to four peers** (chosen). That tries 32 in half a second, with no second copy. But a piece slips
  through the thinnest line, so its receipt hid the bottleneck. Now it ends the search, and only a whole batch clears the uplink.
- **Timing from the last prompt receipt's arrival.** Our own queue lengthens the time that counts as prompt, so the window shut after 2.9 s and
  4,100 transactions. Timing from when that batch was *sent* shuts it after 2,300.
- **A pile of unconfirmed batches as the sign.** Collisions of short IDs leave one too, and made a healthy node `busy`.
- **Refusing all pulls while the window is shut** (`74ea11e`), to keep the line for the first hop. It was no faster, and it was
  wrong: the search over seeds found nodes that got no receipts at all, and kept their payments for ever. **The repair must never
  be switched off**, since it is what makes every other rule safe to get wrong.

**Every lost receipt looks like a thin line.** A peer gave up an announcement while its bodies were still coming, or could not solve
its collisions, and the window stayed shut on batches that had long arrived: up to 85% of `busy` in the search over seeds. Now
such an announcement is kept, an unsolved one is asked for whole, and a receipt also clears all that went before it on that link.

## The figures

In the sweep, at 8 links and two seeds, p99 to the last node:

| | First design | Second |
|---|---|---|
| `thin-uplink` | 18 s | 6.3 to 6.4 s |
| `thin-uplink-half` | 18 s | 7.9 s, and 15 s, which fails |
| `thin-uplink-long`, the slowest | 140 to 160 s | 20 to 30 s |

While its queue drains, the node still gets only about 40% of its line for first copies.
