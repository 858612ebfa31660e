# N1040: stand-ins kept both ends from finding that a path drops large packets

- **State:** fixed.
- **Found by:** the case of [N492](N492-path-drops-large-packets.md), which failed by chance.
- **How it showed:** A payment took 7 to 37 s to reach a dialler with five listeners, and once over 45 s. In one run of thirty, none of that dialler's links had a `trouble` in the end.
- **Cause:** A verdict took three retransmissions, or 1.4 s. The dialler gave each stuck link up for a stand-in after about a second. Each listener, and the dialler for each listener, had to be lucky once.
- **Fix:** How a link ends is evidence too, and the next link [probes the path](../../decisions/narrow-paths.md).
- **Test:** The case `small_mtu_strands_accepted_payments`, which is unchanged.
