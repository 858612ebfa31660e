# T185: failures on overloaded machines

- **Kind:** Stops, warnings and costs
- **Summary:** With a twentieth of a core, a stop can leave some of thousands of submitters unanswered. An overloaded gateway is slow and not `busy`, and can close connections unanswered.
- **State.** Open, but for the stop, which is fixed down to about a tenth of a core. The restart and the heal are traced in part, and have tests. The others have none.
- **A stop left a submission unanswered.** In the trial `storm`, seed 2208, on `b69eb904`, a repeat waited 7 s, and a clean stop then closed its connection.
  It was reproduced with 6,000 kept-alive submitters and a node that had an eleventh of a core: 3,317 had no answer. Each connection was closed 50 ms after the last call if the runtime had not yet seen a request there, and all of them had to be answered in the last second.
  Now submitters are told to close from the first moment of a stop. A connection ends only when the kernel says that it is empty, and it has been quiet for 0.3 s. Requests that are pipelined are answered too (`node/src/api/parting.rs`).
  None then lacked an answer. With a 21st of a core 1,472 still did, against 4,414, since 5 s then leave 40 µs for each. A stop can take 0.3 s longer than it did, within its 5 s.
  The tests are `a_submitter_is_told_to_close_as_soon_as_a_stop_begins`, `so_it_does_those_who_are_pipelined_behind_a_wait`, and the cases `overloaded_stop_leaves_submissions_unanswered` and `stop_drops_a_pipelined_submission`.
  The first fix missed a client that sends one request for each answer, and so keeps a window full (`stop_drops_the_window_of_a_steady_pipeline`). That is now served for 4.3 s. Its last window gets only `Connection: close`, since every answer brings another request.
  A wrong guess: the first harness lost requests even on an idle core. It had opened all its connections before it sent anything, and a node keeps only 2,048 that have never asked.
- **A common restart is slow.** Eighty nodes with 32 links starved their machine for 24 to 29 s, where they had taken 11.6. Among 40 nodes, [bounding the forwarding of questions](../../decisions/fuel.md) removed two thirds of the restarted nodes' messages.
  The starving itself was not reproduced. Such a listener still gets the questions of all its peers' peers, so `listeners_that_restart_are_forwarded_no_more_questions_with_32_links_than_with_8` is expected to fail.
- **Traffic lingers after a heal.** Among [640 nodes](../../decisions/full-size.md), packets stayed at four times the earlier rate. The likely cause is cured: a question in a simulated heal was sent 3,555 times, and now 129 (`a_question_in_a_heal_costs_no_more_than_its_fuel`).
  Changes of caveats remain, and are over a third of a heal's extra messages.
- **A common start on too few cores did not end.** Of 100 nodes with 32 links on six cores, under load, none was ready after 72 s. Since [a late node compares on few links](../../decisions/crowds.md), all were ready after about 12 s in three traced runs of nearly the final form.
- **A gateway with one core is slow, and not `busy`.** Offered 60,000 submissions a second, it [took 26,000](../../decisions/edge-measured.md), with an OK in 10 s at p99.
  From its sending, the median answer takes only 0.25 s. The slow ones are probably new connections, of which a turn accepts 16. `8db8ae57` let that grow to 768: p99 went from 9.9 to 9.3 s, and a follower's from 0.5 to 4.5 s, in one run each. It was taken back.
  To refuse by the wait was not built: a refusal costs over half of what an OK does, so one core cannot answer 60,000 a second in any way. Without that change, the clients also counted 807 and 1,843 connections that were closed unanswered. That is not traced.
- **Failed attempt.** With [one budget](../../decisions/one-budget.md) for notices, comparisons and pulls, three such common starts accepted everything. A restart of a tenth still collapsed once in three, and the budget was taken back. The stop, the gateway and the forwarded questions were not tried with it.
- **The checks of 0.3.0** had [more failures on an overloaded machine](../../checking-0-3-0.md#the-final-code): late heals, needless `busy`, unanswered requests, and refusals in T111's case. They were not traced, and did not repeat on a quieter machine. Nor did world 4200032, or the late payments in W298's case.
