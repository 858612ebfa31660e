# N43: a long chain under one stamp hardly crossed a full node

- **State.** Fixed, if the holder has feature 4.
- **Found by** testing of delivery.
- **How it showed.** Of a chain of 50,000, the node beyond held 9,000 after two minutes, and 15,000 after seven.
- **Cause.** A taker orders a large slice by random pages, which part children from their parents. That is [N3](N3-chain-under-one-stamp.md), whose fix had not reached the ferry.
- **Fix.** The full node asks the giver for its own order in place of the page, by the same walk as the repair's, and keeps its place from one crossing to the next (`repair/ferry/route.rs`). The taker need not know. It is charged only for the page that it sorts, and no longer for the whole slice.
- **Test.** `ferry_routes::long_chains_under_one_stamp_cross_from_either_side_or_both`; `audit/cases/chain_under_one_stamp_stalls_at_a_ferry.py` and `long_chain_hardly_crosses_a_full_node.py`.
- **Cost.** If what the taker holds of such a slice is not the giver's first, all of it is carried once, and again each minute while it still differs. A lying giver can have copies of a large slice carried again in each load.
