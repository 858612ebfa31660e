# N41: a capped node went on accepting children that reached nobody

- **State.** Fixed, also for the children of an older backlog.
- **Found by** testing of delivery.
- **How it showed.** A node with `--max-upload 200kB` was offered three times that, each a child of recent ones. It accepted 13,000 in 30 s, of which its peers admitted 3,000, and the delay grew for as long as the load lasted.
- **Cause.** While the cap is being noticed, batches reach peers out of order, and some are dropped as orphans. A peer pulls those again, but under the cap pulls got only what the flood left, which was nothing. All that came after descended from them and was dropped too, with a receipt, so the clients' window stayed open.
- **First fix, replaced.** Some pulls went before the flood. That [sent history first](T67-history-ahead-under-a-cap.md), and left out older backlogs, which never left while clients filled the cap.
- **Fix.** The flood always goes first, and clients get [a ration](../../decisions/busy.md): 70% of a full line while peers pull the node's own submissions, and less if what they add is dropped. That holds with or without a cap.
- **Test.** `thin_uplinks::what_a_capped_node_accepts_arrives_though_it_has_parents`; `busy::a_backlog_leaves_though_clients_fill_the_line`; `audit/cases/thin_uplink_strands_children.py`.
- **Cost.** After a cut, a node that is offered over 70% of its line says `busy` until the backlog has left. With chains and several peers that can take five times what the line needs.
- **Attacked.** The search found a pull of something older that waited behind the flood for good, so that its peer never asked for the backlog. Clients now leave room for an outbound peer's older pulls too.

## A backlog of chains that several peers lack

- **Found by** the search, in 3 of its first 1,500 worlds (seeds 260, 1197 and 989). The backlog took minutes, or got nowhere.
- **Causes.** Peers that were put off went on to newer slices, so half of what they pulled was orphans, and 70% was more than they could make up for.
  And a peer asks for no more while one pull waits. If that was of nothing that clients leave room for, it waited behind the flood for good. So did all history after a restart.
- **Fix.** A peer that is late, and falls half as far behind again or comes no closer for 48 s, is in *arrears*, by a rule that has since been [replaced](../../decisions/arrears.md). Clients then get a third of the line. While its pulls wait for the cap, clients that submit children earn only a third of what it gets.
  And once clients have a window, they leave room for any pull of a peer that the node has dialled or follows.
- **Test.** `busy::and_though_it_is_a_chain_that_several_peers_lack`, which now runs all its seeds, and `busy::stories::history_leaves_though_clients_fill_the_cap_for_good`. Both failed before. `nor_does_a_long_backlog_of_them_while_it_shrinks` guards the other side.
- **Cost.** Half the cap's load meets `busy` for half a minute in those worlds. So did 40% of it on real nodes with three peers, from 37 s after a cut of 25 s, though in that run everything had arrived without `busy` before. Clients that fill the cap get 70% of it while any history is pulled.
- **Failed attempts.** Keeping the first hop while it pulls cured none of the three. Asking that of clients for any peer that had been late for 18 s, or had not gained for 12, brought back [T75](T75-busy-for-dropped-orphans.md).
