# T21: a node sent more than a low `--max-upload` while many peers caught up

- **State:** fixed.
- **How it showed:** A real node with the lowest limit, 100 kB/s, sent 115 kB/s to 32 empty peers. In stories it sent 196 kB/s to 96, and 380 to 120 if its history was thin.
- **Cause:** Only bodies were held back. Each peer that waits for them compares again as soon as it has been answered.
- **Fix:** While messages take over three quarters of the limit, probes and splits wait their turn, for half a second at most (`questions.rs`). That ends no lease.
  If the limit is overdrawn even so, only the first query of a split is answered. Those stories now send 100 to 103 kB/s, and [bodies keep their quarter](N19-comparisons-fill-the-upload-cap.md).
  Strangers still had it send 366 kB/s by probing without a pause, and 120 that waited had it send 866. So a peer that is beyond its share is now refused if it has three questions waiting, or if it owes 15 s of that share while the limit is overdrawn. That leaves 94 kB/s at most.
- **Test:** `the_operators_cap_holds_however_many_peers_catch_up`, `the_operators_cap_holds_though_strangers_probe_without_a_pause` and the one after it.
- **Cost:** At such a time, each step of a comparison takes up to half a second longer, for every peer that has had more than [its share](N30-strangers-use-up-the-room-for-answers.md). 120 peers were all whole after 153 s, where it took 158. Without a limit nothing changes.
  The refusals cost honest peers nothing that showed: a newcomer beside 16 or 100 strangers took 7 and 73 s with and without them, and crowds of 32 and 120 fetched as much.
- **Failed attempts:** Waiting alone left 223 kB/s, and 144 with a wait of 0.8 s. A longer one would end leases.
- **New links:** Each could run into debt once, so 120 strangers had it send 158 kB/s in their first 10 s. The debt that a peer may have now grows with a quarter of its age, up to the 15 s. With its whole age, 108 kB/s were left. The test is `even_in_their_first_seconds`.
- **Attacked:** Strangers could use the fix to hold up honest peers: [N30](N30-strangers-use-up-the-room-for-answers.md). A real node at 100 kB/s, with 32 empty peers and 20,000 small payments, sent 152 kB/s before the fix and 108 after it, by TCP's count.
- **Attacked again:** For the refusals: 16 empty real nodes behind one at 100 kB/s were whole in 60 s with them and 63 s without, and then stayed ready.
