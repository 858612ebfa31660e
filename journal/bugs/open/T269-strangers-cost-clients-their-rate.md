# T269: strangers that fill a node's uplink cost its clients their usual rate

- **Kind:** `busy` without need
- **Summary:** Strangers whose copies fill a node's uplink cost its clients their usual rate.
- **State:** open. It is the other side of [N26](../closed/N26-thin-uplink-between-peers.md#only-strangers-fall-behind).
- **Found by:** The stories for N26.
- **How it shows:** Three strangers dial a listener with 100 kB/s whose clients submit 40, and it accepts 31 to 39%. Sixteen under a cap of 200 kB/s cost 88% of a load of 20 kB/s while they copy its pool. Nothing that was accepted is lost.
- **Cause:** They send just what honest diallers with no other way would, and those must keep up.
- **Failed attempt:** [Ending their links](../../decisions/pacing-by-pulls.md#refusing-clients-or-ending-the-link) gained clients nothing.
- **Test:** `busy::twins::but_strangers_that_only_pose_should_leave_clients_most_of_their_usual_rate` and `busy::stories::a_crowd_of_strangers_should_leave_clients_their_usual_rate` are expected to fail.
