# L20: a wrong clock at its node made the bridge drop payments for good

- **State:** fixed.
- **How it showed:** A node's clock was three hours ahead for a moment. A payment of that moment never crossed, even after the clock was put right.
- **Cause:** The bridge goes by its node's time. By that it passed over payments as too old, in either direction, and forgot its whole index, so that later children would have crossed without their parents.
  Only the way to Tidewire waited for the node to be ready.
- **Fix:** That of [L19](L19-bridge-misses-a-restart.md): setting a clock also moves the node's start. Once the clock is right, the bridge reads both pools again.
- **Test:** `once_a_nodes_clock_is_put_right_all_crosses_that_it_made_look_too_old`.
- **Cost:** Steps that add up to a minute have both pools read again. While the clock is over half a `ttl` out, that bridge still carries nothing.
- **Attacked:** Frequent small steps kept the bridge at the beginning: [N28](N28-bridge-and-small-clock-steps.md).
