# W1455: a clone that started with its node voided an honest grant

- **State:** fixed.
- **Found by:** a test of networks with an owner.
- **How it showed:** The original was busy and linked. The clone endorsed at once, and the grant was void 3 s later.
- **Cause:** The sponsor went by the first status with a fitting clock. A node without a peer knows no payment, which passed for "this book is not behind".
- **Fix:** The sponsor [opens its book only by a node that shows the network](../../decisions/opening-a-book.md), and watches first if that has not caught up.
- **Test:** The case `clone_beside_a_new_node_voids_the_grant`.
