# T11: after five seconds of failed reads, a node is unsure for over three more

- **Kind:** `not_ready` without need
- **Summary:** After failed reads and a cut, a node can take 4 s to give digests again, where 3 are allowed.
- **State.** Fixed, but for a node that was also cut off. That takes 1.5 to 3.7 s, so the audit's `disks` misses its 3 s now and then, and prints that as `open`. Such a node must take its last look.
- **How it showed.** The audit's `disks` asks for a digest 3 s after reads work again, and got `not_ready`. In five more such outages the digest took 3.8, 3.5, 0.6, 3.2 and 3.6 s, on busy processors. No answer was wrong.
- **Cause.** A node that cannot read takes nothing, so it falls far behind, which counts as an absence. Its last pull came 1.1 to 1.5 s after it had room. It then gave that 2 s to spread before its last look,
  though its peers had held it all along.
- **Fix.** A node that fell behind only for want of room, while all its outbound peers stayed whole, covers its peers and takes no last look. One that was absent too still takes it,
  but the 2 s for what lay waiting at whole peers run from its return. The two outages of one run of `disks` then took 1.4 and 2.3 s. What must be covered, and what is owed, are unchanged.
- **Test.** `recovery::a_node_that_had_no_room_for_a_few_seconds_is_whole_within_three`, and the audit's `disks`. Two tests of the last look went with later rules (`47106c42`, `c60c78a5`).
- **Cost.** At the end of such a catch-up, a peer that is still open is compared with every 0.2 s in place of every second.
- **Failed attempts.** The first half alone left the outage at a heal at 3.7 s.
- **Attacked:** Real nodes whose reads or writes failed beside cuts, pauses and crashes denied nothing. One whose only source then left did, as before this fix: [W23](../closed/W23-full-node-forgets.md).
- **The open form** has a deterministic test, `so_should_it_be_if_it_had_been_cut_off_too`, which is expected to fail. There all nodes were cut off, and it takes 4.4 s.
- **A further attempt:** Without the wait for old stamps to stop arriving, that story still failed, so it was not kept.
