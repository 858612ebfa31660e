# L1480: two links to one untold peer counted as two peers

- **State:** fixed. It is a form of L1550 that the first fix had missed.
- **Found by:** a test of the fixes to losses and to the rules of time.
- **How it showed:** Two listeners of a site dialled each other, and two others lay beyond its uplink. After a boot with a stale clock they accepted at once. With a second reboot, all four gave 404 and there was no dead letter.
- **Cause:** The rule that most former peers are back counted links in both directions, against a number of outbound peers.
- **Fix:** It counts keys. More networks therefore wait the minute, and can meet [W1482](W1482-second-reboot-files-delivered-payments.md).
- **Test:** The case `two_links_to_one_untold_peer_count_as_two_peers`.
