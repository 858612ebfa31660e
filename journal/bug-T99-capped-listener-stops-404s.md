# T99: a listener at its cap stops a sound peer's 404s

- **State:** open. `9969ad98` does not have it, and `203d670a` does.
- **Found by:** the attack on the fixes of delivery. It is older than those.
- **How it showed:** It was offered a fifth more than its `--max-upload`, with 2% of late stamps. A peer that has two whole outbound peers besides refused every 404 until 5 s after the load.
- **Cause:** Not traced. It looks like an honest form of [T68](bug-T68-one-liar-of-two.md).
- **Tried:** Nothing.
- **Test:** The case `capped_listener_stops_a_peers_404s` is expected to fail.
