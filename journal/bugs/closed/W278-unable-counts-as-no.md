# W278: a dialler that was out of budget counted as having said no

- **State:** fixed.
- **Found by:** Testing of the answers. A second case came from the record of clients' requests.
- **How it showed:** Lookups of 1,000 IDs called 3,300 to 4,400 of 12,000 `absent` that a capped dialler had accepted. With lookups at four listeners, up to 41 of 143 GETs just after the OK gave 404. Neither took a fault.
- **Cause:** The peer replied `Unable`, which was treated as silence, and no inbound peer was needed beside a sure outbound one.
- **Fix:** `Unable` is not a no, by [the one rule](../../decisions/every-peers-no.md). A stranger is held to that once it has proven one ID of the wave.
- **Test:** `nor_is_what_a_dialler_has_no_budget_to_list_even_if_it_is_a_stranger`, `a_dialler_that_could_not_look_has_not_said_no`; on real nodes, `lookups_deny_what_a_capped_dialler_has_accepted`, `lookups_elsewhere_make_a_listener_deny_a_payment`.
- **Cost:** Clients elsewhere that use up a common peer's budget cause 503s here. A stranger that says `Unable` before any proof is still passed over.
- **Failed attempts:** To shorten each "held" to an "unsure" was dropped on paper: a flood of questions would take the replier over its cap.
