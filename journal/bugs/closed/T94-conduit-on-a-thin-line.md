# T94: a conduit with a thin line stranded its own clients' payments

- **State:** fixed. It came with the fix of [T79](T79-fed-by-pulls-among-wrong-clocks.md), and was in no release.
- **Found by:** the attack on that fix.
- **How it showed:** A node that only dials, with 50 kB/s up, was all that joined two listeners. Its own payments reached one of them after 43 s at p99, where they had taken 2 s, and it was never `busy`.
- **Cause:** It flooded on whatever its line. Pulls yield to a queue and the flood does not, so that listener fell behind, and then took none of the flood.
- **Fix:** A conduit opens only while that peer's answers do not queue. Once they do, or the peer says that it is overloaded, it closes for 30 s.
- **Test:** `protocol: nor_does_one_whose_line_is_thin`; the case `conduit_starves_a_thin_line`.
- **Cost:** T79 remains behind such a line, or a path that has grown longer since the link was made. In the case, the other listener also refused 404s for up to 6 s of 40, which it did not before T79 was fixed. That was not traced, but a conduit is still tried every 30 s.
