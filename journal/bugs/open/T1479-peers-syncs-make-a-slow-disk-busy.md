# T1479: syncs for peers make a slow disk `busy`

- **Kind:** `busy` without need
- **Summary:** On a disk whose syncs take 0.3 s, a tenth to a fifth of submissions get `busy`, and `/readyz` fails at those moments.
- **State:** open, and no fix has been tried. 0.3.0 refused none. At 0.15 s the slowest OK takes twice as long. It came with [the syncs of what peers send](../../decisions/letting-go.md#a-loss-of-power-at-a-relay).
- **Found by:** a test of the fixes to the pledge and the gaps.
- **Cause:** By reading. An OK waits behind a sync for a peer. Those that a peer asks for are not held to a share of the disk's time.
- **To try:** Hold both kinds to that share, and leave their time out of the judgement that the disk is falling behind.
- **Test:** The case `peers_syncs_make_a_slow_disk_busy`.
