# T61: a lone listener on a thin uplink sends every dialler its own copy of a backlog

- **State:** fixed. It came with the first fix of [T51](T51-lone-listener-puts-diallers-off.md).
- **Found by:** the attack on the fix of T51.
- **How it showed:** Eight peers that were linked with each other dialled a listener whose uplink carried 300 kB/s. A backlog of 13 s had not crossed after 70, and five copies had been sent.
- **Cause:** With no outbound peer, the node took its uplink for short only if the kernel refused its bytes. Pulls have a window, so the queue stood on the path.
- **Fix:** It goes by whether any of its peers' answers wait, as a node with outbound peers goes by those. The case now heals in 16 s, with 1.13 copies.
- **Test:** `protocol: a_lone_listener_with_a_thin_uplink_sends_little_twice_to_diallers_that_have_each_other`, and the case `lone_listener_sends_every_dialler_a_copy`.
- **Cost:** None. In the story the last two of 1,000 take just over 20 s, where the line needs 13.5.

## It came back

At `47dae6e4` the case had not healed in 40 s, in three runs of three, and 3.02 copies had been sent. `c1710f9c` takes 21 s and 1.55 copies. The story still passed, and CI did not run the case.

- **Cause.** Only outbound peers could show that a node is *drained*, which puts first copies before those that peers insist on. So a lone listener served all who insisted.
  That probably began to matter with [the stream](../../decisions/stream.md), which insists after 3 s. It was not bisected.
- **Fix.** The stream does not insist while other peers deliver what the supplier has refused (`pull/stream/supplier.rs`, `8c62f4b5`).
- **Wrong guesses.** `e0dbb2cb` and the uplink's one queue. Builds without either failed alike.

| Design | Time, in one run | Copies | Outcome |
|---|---|---|---|
| Diallers can show that a lone listener is drained (`dd324850`) | 15 s | 1.09 | Removed in `d0c48482`, since diallers could starve a newcomer |
| **Not insisting while others deliver** | 16 s | 1.15 | Kept |
| Also not insisting when there are many holders | 18 s | 1.28 | Dropped |

The first was landed without running the stories. It broke `peers_that_pull_everything_and_read_nothing_only_delay_a_catch_up` and `a_lone_listener_with_an_idle_uplink_sends_none_of_its_diallers_elsewhere`.
