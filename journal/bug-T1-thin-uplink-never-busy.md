# T1: a node on a thin uplink never said busy

- **State.** Open.
- **How it showed.** A listener with one inbound peer was offered twice its line. It never said `busy`, and p99 was 45 s.
- **Cause.** Only echoes and receipts showed that peers heard the node, 1.2 s without one erased the evidence, and it took 192 kB in 9 s.
- **Test.** `a_listener_with_one_inbound_peer_notices_its_thin_uplink` and `a_node_on_a_very_thin_line_accepts_only_what_leaves_in_time` are expected to fail.
- **Failed attempts.** Judging the line by late receipts took p99 from 45 s to 7 s, and cured T3's scenario. It is not in, since `children_that_set_out_late_in_a_slow_network_cost_few_exchanges` then needs 9,076 exchanges, where under 8,000 are allowed. It went so:
  - A receipt is prompt within 350 ms and two least round trips. Any answer of an outbound peer shows that the node is heard, and a stranger's if it has dialled nobody. While receipts come late, the evidence survives 6 s of silence.
  - **Backed up:** once 32 kB are owed and a receipt is overdue, batches are only announced, and to one peer. This stage costs the exchanges: without it they are 7,360. Asking also for a queue of 4 s of what leaves gave 7,102 (2 s gave 8,458). But then five slow peers of six made the node `busy`.
  - **A window** for clients: when 192 kB have waited 1.5 s (0.7 s if the line has just shrunk), or 32 kB for 3 s with late receipts. Not while receipts come ever faster, or the queue would leave in 4 s at the pace since it was last empty, or peers take no bodies.
  - **Limited**, which closes links, comes only after that. Then a batch is announced again after 3 s if nothing moves or other receipts are prompt.
  - A first hop that is always slow must not end the search, or it alone can make the node `busy`. Nor may late receipts count while the stamps of echoes show that they wait on the way back.
