# N12: large transactions never crossed a thin line

- **State.** Fixed.
- **How it showed.** On a line of 1 Mbit/s with 32 links, 4 of 120 transactions of 60 kB crossed in 240 s, and 520 links were closed.
- **Cause.** Each peer could owe eight transactions, whatever their size. No link then completed a message in 10 s, and only whole messages counted as life.
- **Fix.** Part of a message counts as life, and is acknowledged with a KeepAlive. An answer to a pull is cut short by its bytes. While peers owe more than the line has just carried, a slow one rests, and it is not asked for what another is still sending (`repair/pulls/downlink.rs`). Upwards, [each slice goes once](T5-heal-from-few-holders.md). On real nodes all 120 now cross in 80 s, either way, of which the line needs 58, and no link is closed.
- **Test.** `protocol: large_backlogs.rs`.
- **Cost.** The window for large transactions takes a few more round trips to open. Strangers that pretend to owe much can slow the pulls from an honest peer up to ninefold, if that is slow already. At 160 kbit/s the backlog takes 1.8 times what the line needs downwards, and 4 times upwards.
- **Failed attempts.** Resting alone, with the usual timeouts: 97 of the 120 came twice.
- **Attacked.** One answer that a cut of 6 s had held up passed for a thin line, and two strangers then kept a payment from the node for 69 s by taking turns at owing its slice. Time in which nothing came no longer counts, and the patience belongs to the claim (`one_answer_that_a_short_cut_held_up…`). By reading, trickling bytes earns a peer nothing that a KeepAlive did not.
