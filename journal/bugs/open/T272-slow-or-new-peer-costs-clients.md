# T272: one slow or new peer can make a capped node `busy` while its cap has room

- **Kind:** `busy` without need
- **Summary:** One slow or new peer can make a node with `--max-upload` refuse half or more while its cap has room. *No fault needed.*
- **State:** open. It is older than the fix of [N26](../closed/N26-thin-uplink-between-peers.md).
- **Found by:** The attack on that fix.
- **How it shows:** A stranger whose own line carries 20 to 40 kB/s dials a node that takes 100 kB/s, or dials its full peer. Under `--max-upload`, the node then often refuses 30 to 96%. A new dialler costs a capped listener half of its load until it has the history. Nothing that was accepted is lost.
- **Cause:** Only read. Any burst waits for the cap for a moment, and that passes for a full line. The ration charges clients for each copy, but leaves them their usual rate only once.
- **Tried, and dropped:** No peer counted as starved while under 70% of the cap was used, and a linked peer only had to gain. The cases with a cap and a dialler still refused 21% and 39%, so the window or the ration does that too. A story was late with it.
- **Test:** These cases are expected to fail, though not in every run: `new_dialler_makes_a_capped_listener_busy`, `slow_dialler_sets_the_pace_of_a_capped_listener` and `slow_node_beyond_a_full_peer_sets_the_pace`. After the fix of [T273](../closed/T273-slow-peer-paces-an-idle-line.md), the second passed and the others failed, in one run each.

## The usual rate for each copy

`busy::twins::a_new_dialler_should_leave_a_capped_listeners_clients_their_usual_rate` is expected to fail, with 55% accepted.
With the switch `u` of `d824da75`, the ration left clients their usual rate for each copy if the cap had room for all. They then kept most of it for 15 s, and 56% in all, so that was removed.
After those seconds they get 44 kB/s, which is about a quarter of the dialler's pace. So it is probably the pacer that holds them, taking the history for a backlog.
