# N491: a partition never healed if a node's stand-ins had died

- **State:** fixed.
- **Found by:** stress testing.
- **How it showed:** A gateway was cut off from another site, and its stand-ins died. At the heal it linked across and closed those links. Eight minutes later all were ready, and the other site gave 404.
- **Cause:** The dead stand-ins made the far peers surplus, so the fix of [N146](N146-healed-link-finds-no-room.md) counted those as new, and they lost their slots.
- **Fix:** A lost peer that is back always stays: see [lost-peers](../../decisions/lost-peers.md).
- **Test:** The case `dead_stand_ins_keep_a_partition_from_healing`, and the story `a_partition_heals_though_stand_ins_have_died_meanwhile`.
