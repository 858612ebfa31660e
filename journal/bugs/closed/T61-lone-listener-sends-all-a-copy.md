# T61: a lone listener on a thin uplink sends every dialler its own copy of a backlog

- **State:** fixed. It came with the first fix of [T51](T51-lone-listener-puts-diallers-off.md).
- **Found by:** the attack on the fix of T51.
- **How it showed:** Eight peers that were linked with each other dialled a listener whose uplink carried 300 kB/s. A backlog of 13 s had not crossed after 70, and five copies had been sent.
- **Cause:** With no outbound peer, the node took its uplink for short only if the kernel refused its bytes. Pulls have a window, so the queue stood on the path.
- **Fix:** It goes by whether any of its peers' answers wait, as a node with outbound peers goes by those. The case now heals in 16 s, with 1.13 copies.
- **Test:** `protocol: a_lone_listener_with_a_thin_uplink_sends_little_twice_to_diallers_that_have_each_other`, and the case `lone_listener_sends_every_dialler_a_copy`.
- **Cost:** None. In the story the last two of 1,000 take just over 20 s, where the line needs 13.5.
