# W192: after a slow change of settings, a listener denied what its dialler held

- **State:** fixed. For its first `ttl`, a node that lacks links dials an address with other settings every 4 s, whatever other peers it has. That costs such dials to listeners of another network. `nor_what_a_dialler_has_accepted_that_has_a_peer_with_its_new_settings` failed before.
- **State at `c1710f9c`, which the rest describes:** open in the corner below, which was found by reading and has no test. The rest is fixed. It needed no fault.
- **Found by:** the testing of the operator's tools.
- **How it showed:** A dialler that knew its listener only from its book was given another `ttl`, and accepted a payment. The listener was changed five minutes later. It denied the payment for up to 75 s.
- **Cause:** Since [N46](N46-other-settings-empty-the-book.md), an address that keeps answering under other settings is dialled about once a minute, and that held even for a node with no link. The listener had long ceased to count on that dialler.
- **Fix:** A node with no outbound link goes on dialling such an address every 4 s, as it does one that does not answer. A listener that was dialled under other settings in its last 30 s waits for diallers that it does not know.
- **Test:** `protocol: a_listener_that_changes_its_settings_minutes_after_a_dialler_denies_nothing_that_this_has_accepted`, and the case `slow_change_of_settings_denies`.
- **Cost:** Such a listener is ready 17.5 s after its restart, unless an outbound peer vouches.
- **Left:** Nodes that have changed first, and have linked with each other, are a partition with peers of its own. They still take up to 90 s to dial one that has changed minutes later.
- **Attacked:** The fix was attacked on real nodes. [The list of tests](../../testing.md) has the finds.
