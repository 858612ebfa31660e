# T42: jittery lines and a stranger's old stamps passed for a long heal

- **State.** Fixed. It came with the fix of [T37](../open/T37-long-heal-collapses.md).
- **How it showed.** Four or five honest listeners of eight had jittery lines, and a stranger gave one 400 old stamps a second. A dialler's heal took 56 to 78 s, where it had taken 16 to 21 s. No processor was busy.
- **Cause.** Those signs were enough to put off the sweeps of inbound peers for 90 s.
- **Fix.** The wait goes beyond 20 s only if the node has itself been short of processor time since the strain began (`repair/strain.rs`).
  T37's simulated heal takes 37.3 s and 14,700 sketches, much as without it. Twelve real nodes on two cores, far too few, were all late for over half of some second of their heal, where 15% is enough.
- **Test.** `nor_do_more_of_both_while_the_processors_have_time`, which took 66 s.
- **Cost.** A heal that only lines make long is waited for for 20 s, as before T37. The attack still works on a node that is short of processor time for a moment of it.
- **Failed attempt.** Counting only the moments in which the node is short of time. T37's heal then took 40,000 sketches.
- **Attacked:** With five more mixes of 400 or 800 old stamps a second, from up to 60 s before the heal, and two to five jittery listeners. The heal took 11 to 22 s.
