# L9: `adopt` with a longer `ttl` stranded children

- **State:** fixed.
- **How it showed:** After `adopt`, a payment was accepted that no other node could admit: an ancestor had been deleted as expired, and now counted as alive again.
- **Cause:** `adopt` checked each transaction by itself, and not its parents.
- **Fix:** When the lifetime changes, it refuses a pool that lacks a parent which is unexpired under the new one.
- **Test:** `node: a_longer_ttl_is_not_adopted_if_a_parent_that_is_gone_would_count_as_unexpired`.
- **Cost:** A network whose wallets chain their payments must let the pool drain, or start afresh, to lengthen its `ttl`.
- **Attacked:** `adopt` could not check what lay in an unread file in quarantine, and went ahead. It now refuses. No test shows that, since `adopt` takes no faulty disk; the like refusal of `node` has one.
