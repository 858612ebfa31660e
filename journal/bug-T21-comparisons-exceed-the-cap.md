# T21: a node sends more than a low `--max-upload` while many peers catch up

- **State:** open.
- **How it showed:** A real node with the lowest limit, 100 kB/s, sent 115 kB/s to 32 empty peers, and 102 to two. 0.1.0 sent 117 and 101. In a story, it sent 196 kB/s to 96.
- **Cause:** Only bodies are held back. Each peer that waits for them keeps comparing, and is answered at once. [A quarter of the limit](bug-N19-comparisons-fill-the-upload-cap.md) goes to bodies even so.
- **Fix:** None was tried. An answer that is late ends the peer's lease, and one that is refused leaves it a debt, so peers would have to be told to compare less often.
- **Test:** `the_operators_cap_holds_however_many_peers_catch_up` is expected to fail.
- **Cost:** None.
