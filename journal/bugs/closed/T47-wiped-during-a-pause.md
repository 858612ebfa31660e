# T47: a debtor that was wiped while the node was paused never settles its debt

- **State:** fixed, where the listener says [where it runs](../../decisions/where-a-node-runs.md) and has not been rebooted. Otherwise it is [T33](T33-unproven-for-a-lifetime.md). It came with the second fix for [W47](W47-debt-settled-behind-a-balancer.md), which is kept, since a wrong answer is worse.
- **How it showed:** In a story. A node was paused for 8 s, while its debtor's last answer was on its way. The debtor, at an address of its own, was wiped meanwhile. The node took it for a second listener there, and was still not whole a minute later.
  That happened in 76 of 270 stories with pauses of 0.5 to 20 s.
- **Cause:** When the debtor was last alive is counted back from the reading of its answer, by timers that stand still in a pause. So it seems to have been alive beside its own new folder.
- **Test:** `so_it_does_if_it_was_wiped_while_its_last_answer_waited_for_a_node_that_was_paused`. `and_so_it_should_then_if_it_does_not_say_where_it_runs` is expected to fail.
- **Failed attempt:** Taking no answer for a sign of life if the present has leapt by a second or more since its question. No debt stayed in those 270 stories.
  But a step of the clock is such a leap too. Where another listener behind a balancer had just been wiped, and the clock was stepped ahead, the node then denied a payment in 47 stories of 198, and in 33 without the change. So it was undone.
- **Not tried:** Doing that after pauses only, which cost no denial in those stories.
