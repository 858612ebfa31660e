# N64: what damage had taken never crossed again if the legacy node granted only one link

- **State:** fixed. The last fix of [N32](N32-bridge-and-recurring-damage.md) had caused it, and was never released.
- **Found by:** the attack on the fixes for the clients.
- **How it showed:** Neither the lost payment nor its child had crossed after 45 s.
- **Cause:** The bridge tried for a second link for ever.
- **Fix:** After two links in a row that bring nothing, it starts over.
- **Test:** The case `lost_payment_needs_a_second_legacy_link`; `also_if_the_legacy_node_grants_only_one_link_at_a_time`.
- **Cost:** Beside such a node, each loss that no peer mends begins the legacy pool anew, and so does a payer who fills the room for held payments. The guide now asks for two links.
