# N41: a capped node went on accepting children that reached nobody

- **State.** Fixed, also for the children of an older backlog, unless several peers lack that.
- **Found by** testing of delivery.
- **How it showed.** A node with `--max-upload 200kB` was offered three times that, each a child of recent ones. It accepted 13,000 in 30 s, of which its peers admitted 3,000, and the delay grew for as long as the load lasted.
- **Cause.** While the cap is being noticed, batches reach peers out of order, and some are dropped as orphans. A peer pulls those again, but under the cap pulls got only what the flood left, which was nothing. All that came after descended from them and was dropped too, with a receipt, so the clients' window stayed open.
- **First fix, replaced.** Some pulls went before the flood. That [sent history first](bug-T67-history-ahead-under-a-cap.md), and left out older backlogs, which never left while clients filled the cap.
- **Fix.** The flood always goes first, and clients get [a ration](busy.md): 70% of a full line while peers pull the node's own submissions, and less if what they add is dropped. That holds with or without a cap.
- **Test.** `thin_uplinks::what_a_capped_node_accepts_arrives_though_it_has_parents`; `busy::a_backlog_leaves_though_clients_fill_the_line`; `audit/cases/thin_uplink_strands_children.py`.
- **Cost.** After a cut, a node that is offered over 70% of its line says `busy` until the backlog has left. With chains and several peers that can take five times what the line needs.
- **Attacked.** The search found a pull of something older that waited behind the flood for good, so that its peer never asked for the backlog. Clients now leave room for an outbound peer's older pulls too.
- **What is left.** A capped node has three or more peers, and a backlog of chains that its clients keep spending. Each peer may then pull other slices, and hold them as orphans, and the backlog can take minutes or get nowhere.
  That was 3 of the search's first 1,500 worlds, and some of those passed before this fix, since they were `busy` for T75. `busy::and_though_it_is_a_chain_that_several_peers_lack` is expected to fail.
  The backlog goes to the first hop alone, without which it was 14. But that hop changes when it drops children, and peers that are put off go on to newer slices. Keeping the hop while it pulls cured none of the three.
