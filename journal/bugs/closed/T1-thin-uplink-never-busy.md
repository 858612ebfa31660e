# T1: a node on a thin uplink never said busy

- **State.** Fixed.
- **How it showed.** A listener with one inbound peer was offered twice its line. It never said `busy`, and p99 was 45 s. Now it is 6 s.
- **Cause.** Only echoes and receipts showed that peers heard the node, 1.2 s without one erased the evidence, and it took 192 kB in 9 s.
- **Fix.** Any answer counts, though a stranger's only if the node has dialled nobody, and never its answer to a mere ping. The evidence survives 2 s of silence, or 6 s while receipts come late, and then 32 kB are enough (`flood/uplink.rs`).
- **Test.** `a_node_on_a_very_thin_line_accepts_only_what_leaves_in_time`; the stories in `thin_uplinks.rs`; `a_listener_with_one_inbound_peer_notices_its_thin_uplink`.
- **Cost.** A node that is cut off just after late receipts can say `busy` for up to 6 s of the cut. If a node has dialled nobody, strangers that are all its peers can feign a thin line.
- **Failed attempts.**
  - A first hop that was always slow ended the search for a better one, and so made a sound node `busy`.
  - Receipts that waited on their way back were blamed on the uplink. The stamps of echoes tell the two directions apart. But excusing every echo that came back late left two thin nodes on one link at 17 s, so it must also have gone out promptly.
  - Sending one copy as soon as a receipt was overdue by the least round trip took `children_that_set_out_late_in_a_slow_network_cost_few_exchanges` from 7,360 exchanges to 9,076. A cold start tripped it, and an announced batch takes a round trip more than a pushed one, so the node stayed in that state. It now goes by the usual round trip, and gives a new load 1.5 s.
- **Attacked:** 100 random stories turned a line thin and then sound again, with a restart, a hold-up or a stop at that moment, and in some all peers but one swallowed everything. Nothing was lost: the slowest took 7 s, and every handover was true and took under 4 s. The two costs are [T24](../open/T24-busy-though-no-honest-peer-hears.md).
