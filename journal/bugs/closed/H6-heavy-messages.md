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
- **Attacked:** Heavy messages no longer held up a dial-only node, but 115 strangers that sent only keep-alives did: at 2,000 tx/s each way, payments took over 10 s. Its share was a 120th of the thread, it paid for the flood that it was sent, and most of what a tiny message costs was not measured.
  Now each new transaction is refunded, the flood is free, and each message costs 2 µs more. The slowest took 0.1 s: `audit/cases/light_messages_starve_a_wallets_node.py`, and `a_link_whose_turns_are_refunded_does_not_wait_for_a_round_of_others`.
  With 119 honest inbound nodes at 1,000 tx/s, no link was closed and nobody was `busy`.
- **Attacked again.** The refund went by all first copies less all orphans since the start, and that stopped at zero. Orphans in a message that breaks the rules are no first copies, so strangers could put a young node's total in debt, and no link was refunded until that was made up. Each message now counts by itself: `orphans_that_strangers_sent_earlier_cost_nobody_else_a_refund`.
