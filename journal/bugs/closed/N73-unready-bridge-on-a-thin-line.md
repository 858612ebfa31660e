# N73: while its node was unready, a bridge on a thin line stopped at one large payment

- **State:** fixed.
- **Found by:** testing of the clients.
- **How it showed:** At 400 kbit/s, neither a payment of 60 kB nor the 20 behind it had crossed after 45 s.
- **Cause:** Each round opened a stream, and dropped it after a second with the part of a line that had come. A listing likewise gave each line 30 s.
- **Fix:** A stream that is amid a line is kept for the next round, and only silence ends a listing.
- **Test:** The case `unready_bridge_on_a_thin_line_stops_at_a_large_payment`, which CI runs.
- **Cost:** None.
- **Attacked:** Only its case was run again. [The list of tests](../../testing.md) has the finds.
