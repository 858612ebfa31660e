# H6: strangers with heavy messages starved the honest link

- **State:** fixed.
- **How it showed:** A hundred inbound links sent pulls of a million elements. 57 of 58 payments never came.
- **Cause:** Links took turns message by message, and such a message costs a thousand times what an honest one does. Nobody
  was charged for decoding.
- **Fix:** Fair queueing by measured time (`node/src/link/turns.rs`). A link is charged for decrypting, decoding, handling
  and sealing, and the next turn goes to the one that has had the least. A new link has no savings. Inbound and outbound
  links each have their own queue, with room for 256 KiB of messages, which also bounds what is decoded at once.
- **Test:** `light_messages_do_not_each_wait_for_a_heavy_one_from_every_stranger`, and those of `turns.rs`. Under the same
  attack all 60 payments came, each by the first look a second later.
  `scenarios/heavy-pulls.toml` never completed before, with 14% `busy`. It now takes 0.7 s at p99, with none, and 97 MB.
- **Cost:** A few readings of the clock for each message. Strangers can still use all the time that nobody else wants.
