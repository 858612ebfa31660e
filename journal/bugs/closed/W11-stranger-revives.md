# W11: a stranger that was first to tell the time revived expired transactions

- **State:** fixed by [the clock rules](../../decisions/clock-rules.md): the node keeps the payment in both histories below, and answers 503. The tests are the case `expired_is_served_on_one_peers_word` and `nor_does_a_client_get_what_one_whose_time_could_be_right_has_revived`.
- **State at `c1710f9c`, which the rest describes:** fixed, unless the node has no outbound peer and its machine has been rebooted. For that no fix is possible.
- **How it showed:** After a downtime, an inbound peer said that it was 1970. The node served what had expired, and went on after an honest peer had confirmed its clock.
- **Cause:** A refutation moved the believed time back for good, and the stranger's vote then kept the reckoning from moving it on.
- **Fix:** Inbound peers alone bring nothing back while the node's dials are under way, for 10 s at most. Once most outbound peers confirm the clock that it started with, it believes that again.
- **Test:** `a_stranger_that_is_first_to_tell_the_time_revives_nothing`, and the story after it.
- **Cost:** A node whose clock is ahead, and whose dials hang, shows its pool that much later. It denies nothing meanwhile. A node that has only inbound peers still believes them if they all agree: it cannot tell that from a clock that is wrong.
- **Attacked:** At a node with only inbound peers, what the stranger had revived stayed for as long as it did, however many honest peers came. Now most inbound peers can confirm the clock (`strangers_and_clocks.rs`).
- **Attacked again:** Strangers that had half of such a node's links, and came first, still revived what had expired. That was held to be beyond
  fixing, but the machine's uptime is a clock that nobody can set. The file `uptime` now ties it to the recorded time, and within one boot the next run adds the downtime
  to its reckoning, as far as the wall clock bears that out. Nobody can move the time back beyond the reckoning (`a_stranger_revives_nothing_at_a_node_that_knows_how_long_it_was_down`).
  It costs a second small file with each save of the time, and the systemd unit no longer sets `ProcSubset=pid`.
- **What is left, and why:** After a reboot, or where `/proc` does not show the uptime, take two histories. In one the node was down for three hours, and its inbound peers lie that it was a minute.
  In the other it was down for a minute, its clock came back three hours ahead, and they are honest. Its folder, its clocks and its peers' messages are the same in both.
  In the second it may neither hide nor delete what it accepted, and must serve what it holds, so a 503 is no way out: it would keep a valid payment from its payee for as long as
  the clock stayed wrong. So it serves in the first too, for one lifetime at most. `nor_does_one_whose_time_could_be_right` is expected to fail. One seed or pin that answers prevents it.
- **The uptime, attacked:** A container can have an uptime of its own under the same boot ID. A folder that was moved into one, with a clock that was ahead as well, lost an unexpired payment (real nodes, `unshare --time`).
  The offset of a time namespace is now taken off, and an uptime that is not the kernel's own file is not used. Two tests in `downtime.rs` show both, on a stand-in for `/proc`. Clones of a running virtual machine still look like one boot. See also [L16](L16-clock-set-back-during-a-downtime.md).
  The proof above holds.
- **Since [N47](N47-dialler-in-1970.md)** one honest inbound peer ends it, unless most lie, and tell a time that the folder allows ([W115](W115-one-dialler-discredits-five.md)). What is left is just the two histories above. No rule can tell them apart, since the node reads the same in both and they demand opposite answers for the same request.
- **Narrowed:** The second history does not exist if the lie is a time before 2020, as in the report. That now brings back nothing (`a_stranger_that_is_a_nodes_only_peer_revives_nothing`, which was expected to fail).
  For any later time it does, even one before the node's reckoning, since that may have been ahead from the start.
