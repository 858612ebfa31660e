# T8: overhead grows by over 30% from 8 links to 32

- **State.** Open.
- **How it showed.** With every client's clock wrong, overhead grows by 60% at nodes that only dial, and [the sweeps](bug-N9-old-stamps-hide-a-backlog.md) have made that 75% (50 nodes, 1,000 tx/s). In the shorter run of the test it is 85%, and was 47%. In `peak.toml` it is under 1%. It also grows with the flood switched off.
- **Cause.** Late stamps are always in flight in the newest zone, so every look at it is answered slice by slice. The pause between looks is for each link, so 32 links make three times as many as 8: 5.2 B for each transaction in place of 1.7.
- **Fix.** None. Fewer looks would break the bound under siege, and time goes before bytes. What is left to try is to have the newest zone answered by buckets, and to prove as the sweeps do that the peer is only a moment behind. That would add 750 ms to the bound.
- **Test.** `overhead_does_not_grow_with_the_links_when_every_clients_clock_is_wrong`, which is expected to fail.
- **Cost.** None.
- **Failed attempts.** One pause for the whole node gave 1%, but a siege then took 18 s.
