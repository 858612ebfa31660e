# N492: nothing left a node whose path drops large packets

- **State:** fixed.
- **Found by:** stress testing.
- **How it showed:** A dialler's uplink dropped packets of over 1,420 bytes, with no ICMP. It linked again and again, its accepted payments never arrived, and nothing said why.
- **Cause:** Linux probes for a path's MTU only if the whole machine is set to.
- **Fix:** A new link that sticks on a large packet is logged, and later links to that IP address write 512 bytes at a time, with `MSG_EOR` (`link/black_holes.rs`).
- **Not built:** `TCP_MAXSEG`, which a listener cannot set for one peer. A step at 1,200 bytes, since each step costs a dead link of 10 s. To watch old links too, since every partition would then pass for this. To close a stuck link early, since a lossy line looks the same for a while.
- **Cost:** In the case, payments crossed after 20 or 21 s where one direction was narrow, and after up to 31 s where both were. On such a link, a tenth more bytes and a system call for each packet. A cut within a link's first 15 s passes for this fault, and the next link then has that cost for nothing.
- **Test:** The case `small_mtu_strands_accepted_payments`.
- **Since then:** [A probe](../../decisions/narrow-paths.md) has replaced the watch.
