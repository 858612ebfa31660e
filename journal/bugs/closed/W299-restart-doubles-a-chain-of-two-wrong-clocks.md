# W299: a restarted bridge wrapped a chain again, without a parent

- **State:** fixed.
- **Found by:** testing of the clients and connectors.
- **How it showed:** A chain ran through one clock that was a third of a `ttl` ahead, and one that was as far behind. After a restart, both later payments got a second transaction.
- **Cause:** The chain inherited a stamp that was ahead, which counts only once the bridge has made the same envelope. By then the slow payer's payment was too old to be wrapped, so its child was wrapped without it.
- **Fix:** That of [N98](N98-outage-and-a-slow-clock.md): the envelope's expiry decides, and not the payment's age. So the bridge makes the same bytes again, which are a repeat.
- **Test:** `a_chain_through_two_wrong_clocks_is_not_wrapped_anew`, and the case `restarted_bridge_doubles_a_chain_of_two_wrong_clocks`.
- **Not built:** To trust any listed envelope whose stamp is by the rule. That would have been a second way to tell a hostile stamp ([L12](L12-bridge-parent-ahead.md)) from an honest one.
- **Cost:** None of its own.
