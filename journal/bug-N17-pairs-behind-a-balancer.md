# N17: without discovery, listeners behind one load balancer can stay two pairs for good

- **State:** open.
- **How it showed:** Four listeners had `--no-discovery`, and one load balancer for their only seed. In 1 of the 120 stories
  that attacked [N8](bug-N8-seed-that-led-to-itself.md), it paired them off. In the test it does so on purpose, and 15 minutes
  later the payments have not crossed.
- **Cause:** An address gives one link, and is not dialled again while that lasts. Each node has a link to all that it was told
  of, so nothing shows it that there is more.
- **Fix:** None yet. One is possible: several links for one seed. But the dialer's slots, lost peers and anchors are all kept
  by address, so it is not small. With discovery the pairs meet, and a seed for each listener avoids it.
- **Test:** `pairs_that_a_load_balancer_has_made_meet_without_discovery`, which is expected to fail. The same story passes as
  `pairs_that_a_load_balancer_has_made_meet_by_discovery`.
- **Cost:** None.
- **Failed attempts:** None was built. Ending the link now and then, to draw again, would also cut nodes off whose seed is one
  machine, and could split a network that was whole.
