# T1042: the clients' window opens behind a queue that is 17 s old

- **Kind:** Late payments
- **Summary:** While a backlog leaves by a line of 30 kB/s, the few payments that the node accepts can take 13 s.
- **Found by:** `so_do_they_on_a_very_thin_line`, whose seed 182 failed after a change that hardly touched it.
- **How it showed:** 27 of 2,028 payments were late, where 1% may be. Of sixteen worlds that differ from it only by a line of 29,600 to 30,350 B/s, nine broke that rule. So any change of timing draws that story again.
- **Cause:** The window counts bytes that await a receipt. It opened when 11 kB were left, though the oldest had waited for 17 s, and 100 kB of copies were still on their way.
- **Tried:** Refusing while the oldest has waited for over 5 s: five of sixteen. Half the ration while receipts are late: seven. A quarter of its savings: nine. The first is one line in `Uplink::turns_clients_away`, and was run on no other story.
- **Test:** None fails as it is.
