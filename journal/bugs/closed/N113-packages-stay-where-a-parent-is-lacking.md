# N113: the packages never left a node that lacked a parent

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** A wallet spent a payment that it had received. Its first node was cut off, and its second held the parent. It ended `Unconfirmed`, and later `Outdated`.
- **Cause.** They stayed with any node that said only `missing_parents`, and two tries there passed for a round of both nodes.
- **Fix.** They stay only while the node gains a parent from them, and such a try does not count.
- **Test.** The case `packages_never_leave_a_node_that_lacks_a_parent`.
- **Cost.** A payment whose parent is nowhere moves the submitter on at each try, like any other failure.
