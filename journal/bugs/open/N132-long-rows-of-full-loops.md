# N132: long rows of full nodes with loops can still cut their ends off

- **State:** open. It is what [N122](../closed/N122-loops-of-full-nodes-cut-a-row.md) and [N123](../closed/N123-full-holder-beyond-dead-ends.md) leave, and is older than their fixes.
- **Found by:** The attack on those fixes.
- **How it shows:** None of 40 payments crossed 16 triangles of full listeners in 70 s, nor 15 in one run of two. A holder that is itself full was reached after 46 s or not in 90, beyond five triangles. The far node answers 503.
- **Cause:** Only read. A guided circuit takes any way that leads to room, and runs out of its 32 hops. The sizes of dead ends count up to 255 round a loop, and then guide nothing.
- **Not tried:** Leaving out the ways whose distance exceeds the hops that are left. Going on past a full end that has just been compared.
- **Test:** The cases `guided_circuits_spend_their_hops_in_loops` and `full_holder_beyond_loops_is_not_reached` are expected to fail. One lucky circuit makes a run pass.
