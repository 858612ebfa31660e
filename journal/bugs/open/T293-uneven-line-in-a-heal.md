# T293: on an uneven line, two backlogs delay new payments and still take turns

- **State:** open. The fix of [T93](../closed/T93-two-backlogs-take-turns.md) caused the delay, and does not help on such lines.
- **Found by:** testing of the fixes for heals and crowds.
- **How it showed:** With 1 Mbit/s up and 8 down, the worst new payment took 3.3 to 4.9 s, against 0.7 to 1.6 s before. The heal took 28 to 39 s either way, where the line needs 15 to 20.
- **Cause:** By reading, a peer may owe as much as it has been sent, up to 256 kB. That is two seconds of its uplink.
- **What is left:** To bound that by what the peer has lately sent. Nothing has been tried. The fix stays, since on even lines it ends a heal in time.
- **Test:** The case `backlog_down_delays_new_payments_up` is expected to fail.
