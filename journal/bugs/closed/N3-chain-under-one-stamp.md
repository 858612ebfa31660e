# N3: a long chain under one stamp was never pulled

- **State.** Fixed, between nodes that have feature 4.
- **How it showed.** A new node fetched a chain of 80,000 at 50 MB/s without end, and got no later payment.
- **Cause.** A large slice is pulled in pages that go by hash, so nearly all that came were orphans, and were dropped.
- **Fix.** Once pages have brought an orphan, the slice is pulled in the order in which its holder admitted it.
- **Test.** `chains::a_newcomer_gets_a_long_chain_under_one_stamp_in_ten_seconds_with_few_duplicates`, and `a_peer_that_cannot_send_in_its_own_order_is_not_asked_to`.
- **Cost.** A new form of pull, behind feature 4. A node whose own part of the slice is not the holder's first fetches the whole slice once.
- **Failed attempts.** Rotating the pages.
- **Attacked.** Two chains of one length in one slice, one on each side of a partition, had not crossed after 100 s, and a node said that it was ready. That was [N14](N14-orphan-in-a-large-slice.md): `two_chains_of_one_length_in_one_slice_cross_after_a_partition`. Anybody's orphan could also turn an honest peer's pages into a walk. Now only that peer's own does.
