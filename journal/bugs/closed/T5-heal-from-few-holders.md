# T5: a heal took up to 81 s if few nodes held the backlog

- **State.** Fixed.
- **How it showed.** Two nodes, or one that had been restarted, held a backlog of which their uplinks could send a copy in 7 s. The heal took 39 to 81 s, and four fifths of what they sent were repeats.
- **Cause.** Slices were spread only by a node that knew from missing receipts that it was the only holder, or whose links were backed up, which pulls are too small to bring about.
- **Fix.** A node is *drained* if half of its outbound peers want the same slices, it serves four times its traffic, and their answers queue (`repair/spreading.rs`). It then sends each slice once, gives those that insist a fifth of its uplink, and dismisses its downstream peers. The four cases now take 10 to 21 s.
- **Test.** `sim: heals.rs`, with `few-holders.toml` and `sole-holder-restarted.toml`.
- **Cost.** Half of a node's outbound peers can stage it. A peer that does not read is kept for 60 s meanwhile, in place of 10.
- **Failed attempts.** Keeping the downstream peers: the restarted holder then took 35 s.
- **Attacked.** 199 fresh seeds of the wider search passed.
