# N6: a partition never healed if its sides shared their netgroups

- **State:** fixed.
- **How it showed:** Each side replaced its lost peers from the same /16s. After the heal both were ready, and stayed apart.
- **Cause:** A lost peer that answered was refused, since its stand-in had its netgroup, and was never dialled again. And with one or two netgroups a node had too few links for any to be sure to cross.
- **Fix:** Of two links in one netgroup the junior makes way. A node makes four links whatever their netgroups, if it finds no others. At most half of its links are anchors, so a restart draws some anew.
- **Test:** `protocol: partitions.rs`.
- **Cost:** While a node finds fewer than four netgroups, one of them may have up to four of its links. Each further link displaces one of those.
- **Failed attempts:** With the floor alone, nodes that were restarted during the cut filled it with their four anchors, all on their own side.
- **Attacked:** Three liars in one netgroup outvoted an honest seed, and made a node `busy` for its clock. Links that are drawn from one netgroup now share one vote (`the_links_into_one_netgroup_share_one_vote`). The exception does not ease an eclipse: at 8 links the `eclipse` example counted the same before and after it. But those counts were worse than the table's (3 in 1,000 for a tenth of the addresses), since its listeners answered no probe, and the node replaced them with the first to answer. They do now, and the 20 rows for a new node are within a point or so of the table's shares. The columns for a book that is a day old were not measured again.
