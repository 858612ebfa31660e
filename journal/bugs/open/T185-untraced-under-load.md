# T185: failures on overloaded machines

- **State.** Open. The restart and the heal are traced in part, and have tests. The others have none.
- **A stop left a submission unanswered.** In the trial `storm`, seed 2208, on `b69eb904`, a repeat waited 7 s, and a clean stop then closed its connection.
- **A common restart is slow.** Eighty nodes with 32 links starved their machine for 24 to 29 s, where they had taken 11.6. Among 40 nodes, [bounding the forwarding of questions](../../decisions/fuel.md) removed two thirds of the restarted nodes' messages.
  The starving itself was not reproduced. Such a listener still gets the questions of all its peers' peers, so `listeners_that_restart_are_forwarded_no_more_questions_with_32_links_than_with_8` is expected to fail.
- **Traffic lingers after a heal.** Among [640 nodes](../../decisions/full-size.md), packets stayed at four times the earlier rate. The likely cause is cured: a question in a simulated heal was sent 3,555 times, and now 129 (`a_question_in_a_heal_costs_no_more_than_its_fuel`).
  Changes of caveats remain, and are over a third of a heal's extra messages.
- **A common start on too few cores does not end.** Of 100 nodes with 32 links on six cores, under load, none was ready after 72 s.
- **A gateway with one core is slow, and not `busy`.** Offered 60,000 submissions a second, it [took 26,000](../../decisions/edge-measured.md), with an OK in 10 s at p99.
