# H42: a ban of `::ffff:a.b.c.0/120` banned nobody

- **State:** fixed.
- **Found by:** Testing of the operator's tools.
- **How it showed:** A listener on an IPv6 socket showed an IPv4 peer in that spelling. A ban of its subnet, spelled alike, was confirmed and closed no link.
- **Cause:** Peers are judged by their IPv4 form, and only a ban of a single address was turned into that.
- **Fix:** So is a subnet within `::ffff:0:0/96`, and the status shows such peers by their IPv4 addresses.
- **Test:** The case `ban_of_a_mapped_subnet_bans_nobody`; `peers_and_bans_are_checked_and_spelled_one_way`.
- **Cost:** None.
