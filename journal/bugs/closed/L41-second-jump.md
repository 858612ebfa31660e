# L41: a second jump of the clock inherited the wait of the first

- **State:** fixed.
- **Found by:** testing of the clocks.
- **How it showed:** A lone node's clock jumped ahead, was put right, and jumped again almost a lifetime later. It deleted the only copies of payments that were seconds old.
- **Cause:** The first jump's reading stayed on probation while the clock was back, and counted as having stood for a lifetime.
- **Fix:** The probation is gone. The node keeps each setting of its clock until a lifetime after it was last in use, and goes by the earliest.
- **Test:** The case `second_jump_inherits_the_probation_of_the_first`, and `protocol: a_second_step_forward_waits_a_lifetime_of_its_own`.
- **Cost:** None.
