# T316: one backlog on a line of 1 Mbit/s delays new payments by seconds

- **Kind:** Late payments
- **Summary:** On a line of 1 Mbit/s, a backlog delays new payments by 1 to 3 s, and by up to 6 s, where half a second is promised.
- **State:** open. `16d6c9c3` has it too.
- **Found by:** the check of clients' records against the promises.
- **How it showed:** Two nodes shared a line that the kernel shaped, and one had been down. New payments took 1.2 to 1.5 s at the median and 3.1 to 3.6 s at worst, where about half a second is promised. With a round trip of 50 to 200 ms, that was 1.8 to 2.8 s and up to 6 s. The backlog itself crossed in time.
  Testing of T293's fix saw two more forms, with and without that fix, and kept no script. With backlogs at both ends of such a line, the worst took 3 to 4 s. At 4 Mbit/s and 300 ms, two backlogs of 20 s healed in 27 to 33 s, and in 28 to 31 s before it.
- **Cause:** By reading, `replay/window.rs`, which was the stream's, takes the quickest chunk for the round trip. That includes 260 ms for sending 32 kB, so it aims at a queue of 0.55 to 0.8 s. An announcement and its body each wait in that, which does not explain all of the 3 s.
- **What is left:** To go by the link's shortest round trip, as crossing backlogs do. Nothing has been tried. The fix of [T293](T293-uneven-line-in-a-heal.md) does not apply to one backlog, and the median is still 1.2 s with it.
- **Test:** The case `one_backlog_delays_new_payments_over_real_tcp` is expected to fail.
