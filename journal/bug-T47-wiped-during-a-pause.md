# T47: a debtor that was wiped while the node was paused never settled its debt

- **State:** fixed. It came with the second fix for [W47](bug-W47-debt-settled-behind-a-balancer.md).
- **How it showed:** In a story. A node was paused for 8 s, while its debtor's last answer was on its way. The debtor, at an address of its own, was wiped meanwhile. The node took it for a second listener there, and was still not whole a minute later.
- **Cause:** When the debtor was last alive was counted back from the reading of its answer, by timers that stand still in a pause. So it seemed to have been alive beside its own new folder.
- **Fix:** An answer says nothing of that if the present has leapt by a second or more since its question.
- **Test:** `so_it_does_if_it_was_wiped_while_its_last_answer_waited_for_a_node_that_was_paused` fails without it.
- **Cost:** The debtor's last answer but one counts, so W47's open case begins that much earlier.
- **What is left:** A link whose greeting waited through the pause counts as alive at its end. That was seen only by reading, and would be [T33](bug-T33-unproven-for-a-lifetime.md).
- **Attacked:** In 270 stories with pauses of 0.5 to 20 s, slow resumptions and second pauses, no debt stayed. Without the fix 76 did, and its test fails.
  Its cost is real, and is a wrong answer. Where another listener behind a balancer was wiped up to 8 s before the debtor left, and the node's clock was stepped ahead one to eight times in between, it denied in 47 stories of 198, and in 33 without the fix.
  With pauses in place of the steps it denied in none. With eight steps in a row, W47's open case begins up to 5 s before the first.
