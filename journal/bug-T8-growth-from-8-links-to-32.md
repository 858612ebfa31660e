# T8: overhead grows by over 30% from 8 links to 32

- **State.** Open, and smaller than it was.
- **How it showed.** With every client's clock wrong, overhead at nodes that only dial grew by 47% in the test's run, and [the sweeps](bug-N9-old-stamps-hide-a-backlog.md) made that 85%. In `peak.toml` it is under 1%. It also grows with the flood switched off.
- **Cause.** Late stamps are always in flight in the newest zone, so every look at it was answered slice by slice, and 32 links make three times as many looks as 8. A node with 32 links also makes a third more sweeps.
- **Fix.** In part. The newest zone is now answered by buckets, and looked at by slices only if the peer cannot be proven to be a moment behind (`repair/glance.rs`). The wait comes off the claim's timeout, so no bound grows. Nodes that only dial pay 4.4 B with 8 links and 6.4 B with 32, where they paid 5.4 and 9.9: growth of 43%. For listeners it is 17%, and was 29%. Nothing has been done for a network without the flood.
- **Test.** `overhead_does_not_grow_with_the_links_when_every_clients_clock_is_wrong`, which is expected to fail, and `protocol: glances.rs`.
- **Cost.** While late stamps are in flight, a lone miss is found 750 ms and a round trip later.
- **Failed attempts.** One pause for the whole node gave 1%, but a siege then took 18 s. By calculation, most of the rest would go if 32 links were swept every 16 s in place of 12, but that would lengthen the bound.
- **Attacked.** A node that alone held a payment was stopped while it was glancing at 32 peers, and got no all-clear. By reading, a glance counts towards neither readiness nor a handover, and puts off no sweep.
