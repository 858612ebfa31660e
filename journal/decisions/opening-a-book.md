# When a sponsor opens its book

- **The problem.** Opening a book saves a bound by the time, and decides whether to watch for a clone by a node's newest payment. 0.3.0 did both by the first status with a fitting clock. At a boot, that comes from a node on the same clock that has met nobody: [W1455](../bugs/closed/W1455-clone-beside-a-new-node.md) and [H1457](../bugs/closed/H1457-sponsor-boots-with-a-fast-clock.md).
- **The choice.** The sponsor serves at once, as `unavailable`, and opens its book when a node shows the network.
- **The number.** Beside a node that has caught up, a start takes as long as before. Otherwise it takes that node's catch-up, or at most 30 s from the start once the node has a peer, and then the watch of 5 s.
- **The state.** Current, in `crates/sponsor/src/sighting.rs` and `run.rs`.

| The node | The sponsor |
|---|---|
| Has caught up, or has had a link for 30 s, or for 3 s with no backlog | Opens its book, and watches only if the node has newer payments |
| Has peers, but none of that | Waits, and after 30 s opens it and watches |
| Has no peer, and accepts payments | Opens it and watches |
| Has no peer, and is `busy` | Waits. That node would take no payment either, and `/readyz` says why |

## The options

Unless it says otherwise, an option was only thought through.

| Option | Against it |
|---|---|
| Always watch for 5 s | Wallets are promised a wait of 1 s after a kill. A fast clock would still be saved |
| Watch if the node is new | It cures the clone only if the node links within those 5 s, and not the clock |
| Fail the start after `--patience` without such a node | This was the first plan. A unit that boots beside a slow node would then fail and restart in a loop, with no `/readyz` to say why |
| Go by `caught_up` alone | This was built first (`b411addf`). One paused peer of a sound node then kept a restarted sponsor waiting for 9.6 s ([T1472](../bugs/closed/T1472-sponsor-waits-for-a-paused-peer.md)) |
| Never save a bound that comes from a node | A lie then costs one run. But a book that was rolled back with both clocks behind would lose its one protection at the node's next restart |

## Blind, but endorsing

A sponsor that has started goes on without nodes, as promised. It could not notice a clone or a void then, so it fails `/readyz` after 10 s, and a balancer prefers a standby that can.
It stops endorsing only when its nodes would refuse its stamps anyway ([H1459](../bugs/closed/H1459-frozen-sponsor-keeps-its-wallets.md)). One node's word is not enough against another's, or a single wrong clock would stop every sponsor that names it.

The node's own code for connections was not shared. It weighs seats by customer and purpose, and the sponsor has one kind of request, so closing the idlest takes ten lines.
