# T286: a heal across 32 distant full nodes takes over 30 s

- **Kind:** Late payments
- **Summary:** A heal across 32 distant full nodes in a row can take 38 s.
- **State:** open. Before the fix of [N132](../closed/N132-long-rows-of-full-loops.md), no circuit was guided to such a holder.
- **Found by:** The stories for that fix.
- **How it shows:** In a story, a full node holds ten payments, and the nearest node with room is 32 full nodes away. They arrived 38 s after a heal. Real nodes were not tried.
- **Cause:** The circuit was opened after 9 s. Opening, comparing and pulling then took over eight round trips of 3.3 s.
- **Fix:** None.
- **Not tried:** Comparing in fewer and larger steps along a slow circuit. The first pull also asks for only eight payments, which costs a round trip here.
- **Test:** `rows::and_should_heal_in_time_across_the_longest` is expected to fail.
