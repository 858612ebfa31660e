# N55: a chain under one stamp stalled if its holder was full too

- **State.** Fixed.
- **Found by** an attack on the fix of [N42](N42-full-holder-behind-a-full-node.md).
- **How it showed.** Of a chain of 40,000, about 5,700 crossed, and then 60 in 40 s.
- **Cause.** No giver that had been asked for a passage was walked, since a passage took only filters.
- **Fix.** A passage passes a walk on like any pull (`repair/ferry/passage.rs`), and each stop of a row has walks of its own. One of an earlier release refuses the first step, and the pages are then used for a minute (`route.rs`).
- **Test.** `ferry_routes::a_long_chain_under_one_stamp_crosses_though_its_holder_is_full_too`; `ferry_stops::a_long_chain_under_one_stamp_leaves_a_full_node_through_two_more`; `audit/cases/full_holders_chain_stalls.py`.
- **Cost.** A large slice behind a passage of an earlier release costs one crossing a minute.
