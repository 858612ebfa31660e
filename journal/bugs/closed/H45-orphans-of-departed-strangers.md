# H45: orphans of strangers that have left let two more stall the relay's thread

- **State:** fixed.
- **Found by:** testing of hostile clients and peers.
- **How it showed:** 12,000 links each left three orphans behind. Two strangers then sent tiny ones, and a client was kept waiting or turned away for 26 to 30 s of 30.
- **Cause:** Every link that had left kept an account. The room was full of small ones, so each arrival went through all accounts and all orphans to free one or two.
- **Fix:** Only 128 peers that have left keep their orphans. Beyond that the smallest account goes.
- **Test:** `protocol: only_so_many_peers_that_have_left_keep_their_orphans_and_the_smallest_go_first`, and the case `orphans_of_departed_strangers_stall_the_relay`.
- **Cost:** Orphans that go in this way are fetched again from another peer.
