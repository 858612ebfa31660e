# A second reading of the changes to tests since 0.2.1

Part of [the review of every change to a test](changed-tests.md). The reader wrote none of them. This is the diff from `274c38e1` to `47675814`, by reading, with no planted defects.

| Change | Verdict |
|---|---|
| `check_unit` | **Was weaker:** the score of the unit as shipped was no longer judged at all. It is again, at 1.4. The 1.3 for the closed form stands |
| The story of `vanished.rs` | **Weaker** for another ID of the same 64 ms, which gets 503 in place of 404. No amendment names that. It is the price of refusing digests there, which the story had let pass. Not restored: the list that it read is gone. No test had a rollback across the upgrade, and that had broken ([W570](bugs/closed/W570-pool-goes-back-during-an-upgrade.md)) |
| `a_pool_is_not_set_aside_at_a_node_that_would_refuse_to_import_it` | As strict on loopback. **Weaker** for an API at another address, where nothing now runs the procedure. Not restored, since the refusal that it demanded is gone |
| `reload_just_after_a_start_kills_the_node` | Another test, and a sound one. The old one was expected to fail, so nothing that passed is unguarded. But the signal is as fatal as before, and H111 is closed only for the command and the unit |
| The two cases of a fast clock, the three rows of the clock's tests, and the tests that gain a time service | Weaker, by the amendment on a disputed time. Both cases still forbid a 404 and a deletion, and the steps are the same |
| `a_node_should_serve_nothing_expired_…`, T98, T315, W356, and the cases and checks that left the lists of expected failures | Stricter. The first has moved to `witnesses.rs` with the same steps |
| The harnesses, the bridge's tests and the cases that now show a token | As strict |
| `only_the_operator_changes_a_node`, `every_route_for_every_caller` | Stricter: one more caller, and the unguarded proxy at every node |
| The tests that began with an empty seeds file, and `manifests.py` | As strict |
| The stories that were deleted or halved with 0.1.1, the oracle's `Older`, and the scripted peer's bits | Weaker, by the amendment on earlier releases. The halves that stay are unchanged |
| The cases of T197, T239, W35, W283, W284, T195 and T279, now beside 0.2.1 | As strict about what is promised. But the first two pass because their old peer is gone, and not by a fix. **CI skips them all,** since it has no build of 0.2.1. One still named `c1710f9c` in a message |
| The stories in which a debtor names nothing, and the four about a full peer | As strict: the same steps and limits, with the fault made another way |
| The interceptors for backlogs, and the stories that only call them | As strict |
| `fetches_of_a_chain` | As strict in what users see. It no longer shows that the walk works, which is left to `two_chains_under_one_stamp_…` |
| `bereaved.rs` | As strict. The 7 s were a check of the set-up, and two moments were added |
| `what_a_peer_has_shown_is_not_denied_during_a_partition_of_90_s` | As strict. Denials stay forbidden during the new wait |
| `a_peer_that_lies_in_its_echoes_…` | As strict against the old lie. The same budget is missed against the new one (H451) |
| `arbitrary_messages`, `hostile_network`, the oracle's gaps | As strict. The steps grew with the kinds of message, and the old trials stay |
| `disk.rs`, `feeds.rs`, the store's tests, `deploy/tests/alerts.yml` | Stricter |
| `import_search` | As strict. To take back the pool alone was a rollback, and no loss of power |
| `a_node_that_starts_hours_ahead_…_once_its_clock_is_put_right` (later, `c0f41b3f`) | Weaker, by the amendment on a disputed time. It demands the exact refusal, and then the payment. Its comment that two peers settle the dispute is outdated |
| `no_unit_is_used_twice_…` (later, `3f37ce6a`) | The old test was wrong, and the new one has the README's condition. **It excuses a little more than it must:** an attempt to open that dies after a synced write, and a clock that then steps back |

## From `47675814` on

Another reader, who wrote none of these, compared each diff with what the journal says of it.

| Change | Verdict |
|---|---|
| The replay's, up to `a24fd5c7`: T175's and T293's stories, and the printed figure in T315's | Stricter, or the same. `bereaved.rs`, `refuse_pulls` and the liar in `repair.rs` were read again, and the verdicts above stand. `a_pull_that_brings_no_bodies_proves_nothing` **still catches no planted defect,** so W80 has no guard |
| `import_into_a_release_that_does_not_name_its_network` | Weaker, by the amendment on earlier releases: such an import no longer has to succeed. Stricter about L88, since nothing may be sent even to a node that shares payments |
| The tests of `node/src/state`, when gaps were saved in place of debts | As strict. Where a doubt of all stamps has become one of the merged gaps' stamps, each of those is demanded |
| The conversion of the stories that pinned debts, read by a third | As strict. It found that `nor_by_a_peer_that_its_carrier_has_handed_over_to` forged an empty list of runs, as it had before. It now adds the carrier's own run |
| The stock sponsor's | As strict, and only different payments are evidence of a voucher used twice. No test has a payer that spams several nodes any more |
| The unit tests of admission | Equal round trips mend the bench. `hearsay_that_began_under_a_light_flood…` is **weaker** than as written, which never ran: hearsay that begins under 5 s before a rise has no test |
| `every_route_for_every_caller`, with streams | As strict |
| The switch to gaps | As strict, and five expected failures now pass. Seeds, faults and limits are unchanged. `after_a_blackout` has a **weaker premise:** its stories no longer begin with anything on record, so only `nodes_that_start_together_wait_for_one…` still has nodes start together beside an awaited gap. Interceptors that hide echoes or names now let claims through, so some stories may pass by the claim and no longer guard what they were written for. No defect was planted to tell which |
