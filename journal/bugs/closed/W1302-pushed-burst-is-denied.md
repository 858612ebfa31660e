# W1302: a burst that was being pushed was denied once its sender died

- **State:** fixed. Release 0.2.1 has it too.
- **Found by:** a test of the core, as another form of [W1300](W1300-announced-burst-is-denied.md).
- **How it showed:** A node pushes 100 payments on credit that it has earned, over a line that has turned thin, and is killed 1.5 s later. Its peer called all that had not come absent: 82 of 8 kB, or all 100 of 400 B.
- **Cause:** A push is not announced. The kernel takes 128 kB of it, which no claim can overtake.
- **Fix:** A *Preview* with the short IDs goes ahead of a push that is over 8 kB larger than a quarter of a second of its link's recent traffic, and of a relayed one whose link is backed up. It counts as an announcement that is never answered.
  The first form still denied all 100 of 400 B: the preview was sealed in one frame with the bodies, and a frame is opened only when all of it has come. It now ends its frame.
- **Test:** The case `pushed_burst_is_denied_when_its_sender_dies`, and `protocol: a_burst_that_is_pushed_on_earned_credit_is_not_denied`.
- **Cost:** About 3 B for each payment of such a push, and one frame. A steady flood has none.
- **Left:** If a line turns thin under a steady flood, the pushes that the kernel has already taken have been shown to nobody. Nodes of 0.3.0 send no preview, and skip it.
