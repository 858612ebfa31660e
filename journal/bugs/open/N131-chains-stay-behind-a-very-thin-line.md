# N131: after a cut, chains stay minutes behind a very thin line that alone joins six peers

- **State:** open.
- **Found by:** The search for `busy`, in one of 500 fresh worlds (seed 630270). It was not shown on real nodes.
- **How it shows:** A node with 30 kB/s is all that joins six peers, of which one is full. It is offered chains in bursts, and is cut off for 9 s. Over three minutes later a peer lacks 696, where it lacked 637 after 90 s, and the oldest has waited 146 s.
  The node refuses two thirds. The gap rose and fell, so it is not known whether anything would expire.
- **Cause:** Not traced. In most sampled seconds the line was far from full, and carried more comparisons than bodies.
- **Tried:** [Pacing by pulls](../../decisions/pacing-by-pulls.md#for-links-too) is in force, and does not cure it.
- **Test:** `busy::chains_should_catch_up_on_a_very_thin_line_beside_a_full_peer` is expected to fail.
