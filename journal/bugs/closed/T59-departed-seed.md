# T59: a few seconds of a wrong clock at its one seed stop a right listener for a lifetime

- **State:** closed, as a right refusal. The case `departed_seed_stops_a_listener` now demands `busy`, until the seed is back.
- **State at `c1710f9c`, which the rest describes:** open. It is a cost of the fix of [L40](L40-cut-leaves-a-wrong-peer.md), and a form of [T13](T13-one-netgroup-is-outvoted.md).
- **Found by:** an attack on that fix.
- **How it showed:** A listener had one seed and three right diallers. The seed's clock jumped three hours, and it was stopped. The listener stayed `busy`.
- **Cause:** Inbound peers cannot outvote outbound ones.
- **Tried:** Nothing was built. The listener hears the same if it shares a wrong clock with its diallers, and the seed was put right before it stopped. What it accepted would then be lost, which is worse.
  It ends with any outbound peer that confirms the clock, or [by hand](../../../docs/runbook.md#a-wrong-clock).
- **Narrowed:** A time before 2020 cannot be right, and counts for only 10 s after it was last said. For any other, an earlier end is a loss in the second history.
- **Test:** The case `departed_seed_stops_a_listener` is expected to fail.
- **Cost:** None.
