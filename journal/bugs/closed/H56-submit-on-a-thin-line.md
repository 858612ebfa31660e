# H56: `submit` and `get` never got through a thin line

- **State:** fixed. It was T15 again, for the client.
- **Found by:** testing of the clients.
- **How it showed:** Of 70 payments of 60 kB on a line of 1 Mbit/s, none got an ID. `get` of one failed at 64 kbit/s.
- **Cause:** A request had 5 s with its upload and download. Sixty-four shared the line, timed out together, and began again.
- **Fix:** A submission has 1 s more for each 8 kB that is under way to its node, up to 16 s, and `submit` keeps that to 128 KiB. A download that has begun has a minute, and a follower takes any bytes of its stream for a sign of life.
- **Test:** `a_large_payment_has_longer_than_a_small_one_to_get_through`, and the case `submit_never_gets_through_a_thin_line`.
- **Cost:** A frozen node is left up to 16 s later while much is under way. `submit` sends only two of the largest payments at a time.
