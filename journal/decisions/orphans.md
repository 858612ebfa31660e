# One link could fill the memory for orphans

**Status:** current.

- **The problem.** A child of a parent that does not exist costs nothing to make. Each peer has a share of the memory for orphans. But one that had used its share up was still asked for the slices in which the missing parents would lie.
  By naming parents in its children's own slice, one link could go on sending orphans until it had filled all 64 MiB. A node takes about 45 MB otherwise.
- **The choice.** What peers hold beyond their shares comes out of one overdraft of 8 MiB, and when that is full, the peer furthest over its share loses orphans. All orphans together may take 32 MiB.
- **The number.** A stranger that offers 40 MB of such children now holds under 9 MB, and a chain of 195,000 is still caught up with no body fetched twice.

## Why a peer over its share is asked at all

It may be the only one that has the parent, and its orphans leave only when that comes. In a catch-up from several peers, what could be a parent is often one more orphan,
of a slice that another peer is still sending. So an honest peer overshoots too, by about a window.

| Option | |
|---|---|
| Ask such a peer for nothing | Not built. With a sole honest peer, the parent would wait three minutes for the orphans to age out |
| Drop a peer's orphans at eight times its share | Built. A new peer's share is 64 KiB, which is far less than a window, so `a_long_chain_is_caught_up_with_no_body_fetched_twice` failed |
| Allow each peer a window's worth beyond its share | Not built. A few megabytes for each of 152 links bound nothing |
| **One overdraft for all** | Honest peers overshoot seldom and briefly, so they can share it. Attackers who use it up are the furthest over, and lose their own orphans |

## What is left

A share grows by what the peer has had admitted, up to 16 MiB, which an upstream peer earns in 6 s of the peak. Two peers that have done so can fill the 32 MiB. That is why the room
was halved: full, it is still less than the rest of the node. Attackers who each stay just under an honest peer's overshoot can have some of its orphans fetched twice.
