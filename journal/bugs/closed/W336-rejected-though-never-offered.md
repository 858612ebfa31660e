# W336: the packages rejected payments that they had never offered to the node that served

- **State.** Fixed.
- **Found by.** Testing of the clients.
- **How it showed.** One of two nodes lacked the customer's token, and the other served at its limit. 547 to 949 of 3,000 were `Rejected`. `16d6c9c3` does not have it.
- **Cause.** A round was counted in tries. Each batch is cut anew, so a payment could be tried twice at one node.
- **Fix.** No payment is given up before each node has had a try.
- **Test.** The case `packages_reject_what_a_sound_node_was_never_offered`.
- **Cost.** None.
- **Missed at first.** N113's fix made each try move on, which is not enough when batches differ.
