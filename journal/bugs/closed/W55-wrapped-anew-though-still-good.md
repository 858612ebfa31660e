# W55: the client wrapped a payment anew though its stamp was good by the status's clock

- **State:** fixed. It was what [W32](W32-wrapped-anew-for-a-wrong-clock.md) had left.
- **How it showed:** In a script. Behind a load balancer, a node whose clock was 119.5 s ahead answered `clock` for a stamp that was a second old, and one with a right clock gave the status. The client made a second envelope.
- **Cause:** The two times were within `max-clock-error` of each other, and no more was asked.
- **Fix:** The stamp must be too old by the status's time too, if that names its `max-clock-error`. Otherwise the same bytes are sent again.
- **Test:** `client: nor_on_a_verdict_that_the_other_clock_would_not_give`, which fails without it.
- **Cost:** Behind a balancer whose nodes' clocks differ, a new envelope can be later by as much.
- **Attacked:** With 189 scripts, which varied the verdict's time and the status's. Every call ended within its patience of 3 s, with two envelopes at most.
  A good stamp was replaced only if the status named no `max-clock-error`, or the verdict called a stamp too new that was within it, which no node with that setting does.
