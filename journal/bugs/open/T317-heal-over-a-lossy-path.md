# T317: a heal over a path that loses packets is late

- **Kind:** Late payments
- **Summary:** In one network of 8 nodes whose paths lose 1% of their packets, a heal took 19 to 23 s, where 0.2.1 took 16 to 18. Between two nodes, 80 MB take 16 s, or up to 28 s on a host without BBR.
- **State:** fixed between two nodes. It stays open for the network of 8, which has not been run since.
- **Found by:** the check of clients' records against the promises.
- **How it showed:** A path of 200 ms lost 1% of its packets, and one plain connection with BBR carried 80 MB over it in 13 s. Nodes with BBR took 30, 36, 39 and 56 s for as much. Without BBR, 38% had come after 40 s. With no loss it takes 9 s.
- **Cause:** The replay's window took the wait for a lost packet for a queue. A trace showed it opening for 8 s with BBR. Without, it fell back to 300 kB again and again, and brought 3,500 a second.
- **Fix:** A get may take longer by the longest recent gap in that peer's steady deliveries, up to two round trips, as the flood's window already allowed. Not at a node that is short of processor time, whose gaps are its own.
  With BBR the case takes 15 and 16 s, for 24 before and 28 with 0.2.1. Without, it takes 25, 27 and 28 s, where two runs had brought 52 and 56% in 40 s.
- **Cost:** A supplier that delivers in bursts can have two round trips more of a backlog queue on the node's line.
- **Test:** The case `heal_over_a_lossy_path_is_late` passes, with little to spare. It needs real packets, and is not among the quick ones.
- **With [the replay](../../decisions/replay.md)** it has the same window, and begins with one connection where the stream had four. Eight nodes over real TCP with 1% of loss took 22.8, 19.0 and 22.3 s in three successive builds, against the stream's 15.9 and 17.5. **So this form is a regression.** Listeners took the loss for a short uplink, and refused their followers.
