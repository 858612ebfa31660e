# T70: a walk through a capped passage had gaps

- **State.** Fixed for payments of like sizes. It came with the fixes of [N43](N43-chain-stalls-at-a-ferry.md) and [N45](N45-ferry-falls-behind.md), and was in no release.
- **Found by** an attack on those fixes.
- **How it showed.** A chain of 15,000 under one stamp took a minute through two full nodes, of which the second had a cap.
- **Cause.** That one's orders grew beyond what its cap lets into a load. It left out the rest without a word, so the walk went on beyond a gap.
- **Fix.** An order grows only as far as its last load shows to fit (`repair/ferry/load.rs`). If sizes vary much, a load can still overflow.
- **Test.** `audit/cases/walk_through_a_capped_passage_has_gaps.py`. It has no story yet.
- **Cost.** None to speak of.
