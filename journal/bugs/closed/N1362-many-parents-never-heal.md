# N1362: after a short outage, a node never caught up on payments with many parents

- **State:** fixed.
- **Found by:** a test of a node at its limits.
- **How it showed:** A gateway took 4,000 payments a second with 64 parents each. Its peer was down for 15 s, and from then on admitted 2,900 a second on a fifth of a core. With nine parents, a cut of 90 s took 33 to 35 s to heal in three runs of five.
- **Cause:** [H3](H3-orphans-hang-the-relay.md) allowed 32,768 look-ups for orphans between two ticks. Once one release was put off, all that came next descended from an orphan and became one, so the node never got back to admitting directly.
- **Fix:** Each transaction from a peer pays for four look-ups for each parent that it names, so orphans leave faster than their descendants come. The rest go on every 50 ms, whatever the ticks do. See [the options](../../decisions/releasing-orphans.md).
- **Test:** `orphans_with_many_parents_are_released_faster_than_their_descendants_come`, and the cases `payments_with_many_parents_never_heal` and `payments_with_nine_parents_heal_late`.
- **Cost:** While a release is put off, a peer's transaction can take five times its own look-ups. That is charged to its link.
