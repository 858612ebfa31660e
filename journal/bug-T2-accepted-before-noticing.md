# T2: what was accepted before a thin uplink was noticed came late

- **State.** Partly fixed. Real nodes, in five kinds of network, took 4.0 to 8.6 s at p99 in one run each. Simulated listeners with deep queues are no better off: seven runs of `thin-uplink.toml` and `thin-uplink-half.toml` took 8.5 to 14.8 s at p99, from 8.3 to 14.5, and five were over 10 s, from four. `thin-uplink-long.toml` with 110 links on 160 kbit/s was not run again.
- **How it showed.** 11 to 22 s, since all that is accepted until then has to leave too.
- **Cause.** A receipt counted as prompt by a timeout that the node's own queue lengthened. Meanwhile it pushed three copies of everything.
- **Fix.** Promptness goes by the least round trip. Once a receipt is overdue, batches are only announced, and to one peer. Clients get their window 0.7 s into a stall if the line has just shrunk.
  While they have it, the node does not take itself for behind, which had delayed what it was owed by 18 s.
- **Test.** `a_node_with_one_peer_that_is_offered_eight_times_its_line_says_busy_in_time` and the three after it. `so_does_a_listener_that_is_linked_both_ways` is expected to fail.
- **Cost.** During a hiccup of over a third of a second, batches take a round trip more and have one first hop.
- **Failed attempts.** Forgetting a batch after 5 s let new ones starve it: 43 s on real nodes. Taking a full send buffer for evidence made a node `busy` in a one-way cut. Not closing links was slower on most seeds.
- **Attacked:** see [T1](bug-T1-thin-uplink-never-busy.md).
