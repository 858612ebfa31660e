# N75: a long chain under one stamp stalls behind a capped node

- **State:** fixed.
- **Found by:** The random worlds on real nodes, on seed 960202.
- **How it showed:** Five nodes stood in a line, without discovery. One end accepted a chain of 20,000 under one stamp. The middle one, with `--max-upload` of 100 kB/s, accepted as many small payments under another, and wide families. After some pauses, the two beyond it lacked 20,000, and gained nothing for 45 s, when the run ended. They were not ready, and denied nothing. Every run of seven.
- **Causes:** It was a crawl. The capped node spent 73 of its 100 kB/s on filters for peers that had *less*: the budget for those grows as peers get fewer, and ignored the cap.
  And a walk through the slice that guessed wrongly where to begin fetched 8,192 orphans, and then everything again from the start. An earlier trial found both, and these figures are its own.
- **Fix:** Those budgets together get a tenth of the cap (`pulls/source.rs`). A walk first asks for 128, doubles that as they come, and steps back by doubling while it gets orphans (`claim/walk.rs`).
- **Test:** `one_stamp::a_capped_holder_spends_its_line_on_what_its_peer_lacks` took 166 s and takes 58, where the line needs 48.
  On real nodes, seed 960202 no longer stalls. The chain moves at about the cap, but for one pause of 10 s. All agreed 100 to 110 s after the last fault in two runs. Four runs that wait only 100 s ended while it was still moving.
- **Cost:** A walk takes six more round trips to reach its full stride.
