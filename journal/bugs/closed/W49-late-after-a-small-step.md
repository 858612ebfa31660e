# W49: a small step of the clock, just after a start, expired nothing for up to 10 s

- **State:** fixed.
- **How it showed:** In the audit's `chains`, an emptied node's clock was 12 s behind, and was put right 4.4 s after its start. 5.5 s later its digest still counted 2,864 payments that had expired.
- **Cause:** Hiding followed a step forward only with the reckoning, which takes the peers' word 10 s after the node first has any.
- **Fix:** Hiding follows a step of up to `max-clock-error` as soon as peers bear it out. That leaves every payment a whole `ttl`. Deleting still waits.
- **Test:** `protocol: the_first_peers_can_bear_out_a_small_step_at_once_but_only_for_hiding`.
- **Left as it is:** A larger step still waits for those 10 s. The first peers may share the error, and to deny a payment is the worse mistake.
- **Attacked:** With 20,000 random runs of small steps either way, among honest peers and liars who bear each out. With an honest majority hiding was never early, and never late once the clock was right, as it was 1,714 times without the fix.
  Where most peers bear out a large wrong step that is taken in parts, hiding follows it up to 10 s sooner than before.
