# W25: a page that had waited passed for the network's end

- **State:** fixed.
- **How it showed:** A page with `wait=` said `partial: false` though its node had lost its last peer meanwhile.
- **Cause:** It went by how things stood when it was asked, up to five minutes before.
- **Fix:** It is `partial` if the node had not caught up at either end of the wait.
- **Test:** `a_page_that_has_waited_says_if_the_node_was_cut_off_meanwhile`.
- **Cost:** None.
- **Attacked:** By reading. No hole was found.
