# H54: a stranger's orphans make a node send pulls that break the protocol

- **State:** fixed.
- **Found by:** testing of hostile clients and peers.
- **How it showed:** A node lacked 78,000 payments with one stamp, and a stranger had sent it 69,500 forged orphans with that stamp. Its honest peer hung up 14 to 18 times in 45 s, and it gained nothing. With no attacker, 50,000 early children closed a link once.
- **Cause:** The size of a sketch was bounded only by what the node holds in the slice. That counts orphans, so it could pass what a message may have.
- **Fix:** A filter is sent in place of such a sketch. The other place that sizes a sketch had the bound.
- **Test:** `protocol: no_sketch_is_larger_than_a_message_may_have`, and the case `forged_orphans_make_a_node_break_the_protocol`.
- **Cost:** None.
