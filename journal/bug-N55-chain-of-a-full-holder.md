# N55: a chain under one stamp stalled if its holder was full too

- **State.** Fixed, if one full node lies between that and a node with room. Through more it still goes by pages.
- **Found by** an attack on the fix of [N42](bug-N42-full-holder-behind-a-full-node.md).
- **How it showed.** Of a chain of 40,000, about 5,700 crossed, and then 60 in 40 s.
- **Cause.** No giver that had been asked for a passage was walked, since a passage takes only filters. But it may be giving from its own pool.
- **Fix.** It is tried, and the pages are used for a minute if its first step is refused (`repair/ferry/route.rs`).
- **Test.** `ferry_routes::a_long_chain_under_one_stamp_crosses_though_its_holder_is_full_too`; `audit/cases/full_holders_chain_stalls.py`.
- **Cost.** A large slice behind a real passage costs one crossing a minute.
