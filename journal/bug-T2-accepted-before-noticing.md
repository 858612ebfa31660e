# T2: what was accepted before a thin uplink was noticed came late

- **State.** Open.
- **How it showed.** 11 to 22 s, since all that is accepted until then has to leave too.
- **Cause.** A receipt counted as prompt by a timeout that the node's own queue lengthened. Meanwhile it pushed three copies of everything.
- **Test.** `a_listener_whose_line_turns_thin_says_busy_in_time` is expected to fail.
- **Failed attempts.** With [T1's attempt](bug-T1-thin-uplink-never-busy.md), real nodes in five kinds of network took 4.0 to 8.6 s at p99, in one run each. Simulated listeners were no better off: 8.5 to 14.8 s, from 8.3 to 14.5.
  Forgetting a batch after 5 s let new ones starve it. Taking a full send buffer for evidence made a node `busy` in a one-way cut. Not closing links was slower on most seeds.
