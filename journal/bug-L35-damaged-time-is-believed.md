# L35: a damaged record of the time is believed

- **State:** open.
- **How it showed:** Bits were flipped in each small file of a real node. Of 42 flips in `time`, 7 left a node with no peer `busy` and unready, also after a restart. With a peer that ended after 11 s.
  If the node then started with its clock three hours ahead, it deleted all 20 payments that it had accepted. With an undamaged file it kept them.
  A lower last field in `uptime` does the same. A damaged `expiry`, with the clock ahead, makes a lone node answer 404 for what it accepted, but deletes nothing.
  And a lower `time`, with the clock behind, makes it accept by that clock.
- **Cause:** These files have no checksum, so any number that parses is taken for a time that the node had reason to believe. That refutes a right clock, or confirms a wrong one.
- **Test:** The case `damaged_time_confirms_a_wrong_clock`, which is expected to fail. Its control passes.
