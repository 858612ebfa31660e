# L31: one slow answer hid a restart from a bridge

- **State:** fixed. The fix for [N28](N28-bridge-and-small-clock-steps.md) had caused it.
- **How it showed:** By reading, and then in a test of `Epoch`. A node restarted 5 s after its last start, and one status took 20 s. The bridge never noticed, and so would not have carried again what the node had lost.
- **Cause:** Each status was compared only with the one before, and a slow one agrees with both runs.
- **Fix:** A status that is slower than the last does not take its place.
- **Test:** `epoch::tests::nor_does_it_hide_a_restart`.
- **Cost:** If a line turns slow for good, a small step of the clock may have the pools read once more.
- **Attacked:** If the very first status was the slow one, and the node started during it, a restart soon after was still missed (`nor_if_it_is_the_first`). A node whose uptime has grown by less than the time between two requests now counts as restarted.
- **Attacked again:** A real node was killed and wiped 444 times, up to three times in a row, behind a proxy that hid each outage and held statuses up by as much as 4 s, before or after the node answered. Everything crossed again each time. Both tests fail without their halves of the fix.
