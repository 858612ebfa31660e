# T1: a node on a thin uplink never said busy

- **State.** Open.
- **How it showed.** A listener with one inbound peer was offered twice its line. It never said `busy`, and p99 was 45 s.
- **Cause.** Only echoes and receipts showed that peers heard the node, 1.2 s without one erased the evidence, and it took 192 kB in 9 s.
- **Test.** `a_listener_with_one_inbound_peer_notices_its_thin_uplink` is expected to fail.
- **Failed attempts.** Judging the line by late receipts, in three stages, cured the scenarios of T1 and T3. But two simulations of nodes that are short of processor time then failed, so it is not in.
