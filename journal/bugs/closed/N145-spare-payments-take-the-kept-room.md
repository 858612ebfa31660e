# N145: other payments of the same slices took the room of a cut file

- **State:** fixed. It is a form of [N140](N140-full-node-and-a-cut-chain.md) that its fix had left.
- **Found by:** the attack on the fixes for mending.
- **How it showed:** After the node had filled, its peer got more payments with the same stamps. Of 959 accepted ones that were then lost, 310 never came back, and 445 at `58c51d32`.
- **Cause:** Each pull took up to 64 KiB beyond what its slices lacked, so a few used up the room of the later slices.
- **Fix:** That allowance is 16 KiB for a whole loss, which a full pool may overshoot by.
- **Test:** The case `spare_payments_take_the_room_of_a_cut_file`.
- **Cost:** If the peer has admitted more than that *before* the lost ones, they take the place of those in their own slices. That is part of [N138](../open/N138-full-node-and-a-loss-without-a-trace.md).
