# W180: a dialler's burst is denied while it is coming over a thin line

- **State:** open. It needs no fault.
- **Found by:** the attack on the fixes of delivery. It is older than those.
- **How it showed:** A node that only dials accepted 8,000 payments behind 1 Mbit/s. Its listener, which has two whole outbound peers, denied the rest for 24 s while it got 300 a second. With three listeners it was 46 s.
- **Cause:** By reading: an inbound peer is heeded only if it pours in about 1,000 a second, or supplies a backlog. A burst that comes by the first hop counts as neither, though the promise asks for only 100 a second.
- **Tried:** Nothing yet.
- **Test:** The case `diallers_burst_is_denied_while_it_comes` is expected to fail.
