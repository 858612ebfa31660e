# T317: a heal over a path that loses packets is late

- **Kind:** Late payments
- **Summary:** Over a long path that loses 1% of its packets, a heal of 80 MB takes 30 to 56 s, and longer on a host without BBR. In one network of 8 nodes it takes 19 to 23 s, where 0.2.1 took 16 to 18.
- **State:** open. Without BBR, `16d6c9c3` has it too. With BBR that took 24 s in its one run, so this form may be a regression.
- **Found by:** the check of clients' records against the promises.
- **How it showed:** A path of 200 ms lost 1% of its packets, and one plain connection with BBR carried 80 MB over it in 13 s. Nodes with BBR took 30, 36, 39 and 56 s for as much. Without BBR, 38% had come after 40 s. With no loss it takes 9 s.
- **Cause:** Not traced. Without BBR, about 60 lanes were open and carried 0.9 MB/s. By reading, the stream's window takes the wait for a lost packet for a queue. Only the flood's window allows for such stalls (`measure/window.rs`).
- **What is left:** To allow for them in the stream too. Nothing has been tried.
- **Test:** The case `heal_over_a_lossy_path_is_late` is expected to fail.
- **With [the replay](../../decisions/replay.md)** it has the same window, and begins with one connection where the stream had four. Eight nodes over real TCP with 1% of loss took 22.8, 19.0 and 22.3 s in three successive builds, against the stream's 15.9 and 17.5. **So this form is a regression.** Listeners took the loss for a short uplink, and refused their followers.
