# W181: a boot with the clock behind revives what had expired, if the boot before was under 10 s ago

- **State:** open. It is left of [W175](bug-W175-boot-in-1970-revives.md).
- **Found by:** the attack on the fixes of the clocks.
- **How it showed:** After two power cuts, the node served again what had expired in the first downtime. It was not ready meanwhile.
- **Cause:** By reading: the short run had not yet taken its seed's word for confirmation of its clock, so the folder had the time from before the downtime.
- **Tried:** Nothing yet.
- **Test:** The case `second_boot_in_1970_revives` is expected to fail.
