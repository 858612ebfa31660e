# Tests that changed for safe defaults

These lines are by whoever changed the tests. See [the other changes](changed-tests.md).

| Test | It demanded | It demands | As strict? |
|---|---|---|---|
| The harnesses of the cases, the audit and the node's tests; `all_seats_stay_within_the_memory`; the test of moving connections in `overload.rs` | Nothing of tokens | The same, and they show the node's own token at the operator's routes | Yes: no check has changed |
| The bridge's tests behind a proxy; `bridge_hangs_on_a_frozen_node`, `bridge_waits_long_for_a_small_batch`, `unready_bridge_on_a_thin_line_stops_at_a_large_payment`, `import_exits_0_though_reads_failed`, `import_outlasts_its_destination`, `import_search`; the successor in `procedures.rs` | The same | The same, with a token | Yes |
| `only_the_operator_changes_a_node`, `every_route_for_every_caller` | Loopback is the operator at a node with no token | Only the token is, also behind a proxy that adds no header | Stricter |
| `another_machine_needs_the_admin_token` | Only loopback goes without | Deleted with that rule. The two above refuse loopback too | Stricter |
| `a_pool_is_not_set_aside_at_a_node_that_would_refuse_to_import_it` | The runbook stops at a node with no admin token | No node lacks one. `a_node_that_is_given_no_admin_token_takes_its_pool_back_when_it_starts_afresh` demands that the procedure works there, and keeps the payment | Yes, for loopback. No test runs the procedure at another address |
| `reload_just_after_a_start_kills_the_node` | A node outlasts an early SIGHUP. It was expected to fail | It outlasts `tidewire reload` at the same nine delays, and does reload | It tests the command. The signal stays fatal in the first milliseconds |
| `new_seed_is_ignored_by_a_grown_address_book`, and the test of reloads in `peering.rs` | They began with an empty seeds file | They begin with no such setting, and the reload adds it. The second also demands that a reload to an empty file fails | Yes: the same history |
| `sighup_does_not_end_a_node_that_is_still_reading_its_files…`, `a_file_that_never_answers_a_reload_does_not_hold_up_the_stop` | Their seeds file named nobody | It names a listener, or a closed port | Yes: the same checks |
| `deploy/tests/manifests.py` | The API is on `0.0.0.0`. Compose's node is healthy with its seed unset | It is on `[::]`. That node is healthy with the seed's line removed, and the line passes an unset variable on as empty | Yes, and a case probes both families |
