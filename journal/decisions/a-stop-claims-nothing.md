# A stop hands over, and claims nothing

**Status:** current.

**The problem.** A stop used to say that its pool "may be removed". To make that true, each peer had to sync, read its whole pool back within 3 s, promise, and retract on damage, and the node had to judge the peer's clock.
At the peak a pool has 20 GB, so the line never came ([T77](../bugs/closed/T77-large-pool-gets-no-all-clear.md)). And every gap in the reasoning was a loss, since operators deleted on its word: L18, L21, L23, L24, L34, L48, L54, L56, L58, L60, L66, L67 and L72 to L75, among others.

**The choice.** The stop still compares its whole pool with its outbound peers, which offers them what they lack. It logs how far that came, and no more. A pool may be removed once `tidewire import` of it has exited with 0.
That has as long as it needs, goes to a node that the operator chose, and ends in the same OK as a payment.

## What stayed, and why

| Part | Why |
|---|---|
| The comparison, and admitting nothing meanwhile | A node that is stopped and never started again should still leave nothing behind |
| The request to keep, as the notice Done | It tells a peer that it holds all that the leaver did, which is the fix of [T105](../bugs/closed/T105-clean-stop-after-a-cut.md). It is still ignored for 5 s after damage, or it could cause a wrong 404 |
| Leaving | Two nodes that stop together would each see the other hold everything, and hand nothing to a third. It used to answer the request. Now it goes before each echo, so one of the two always learns in time |
| Waiting while a doubtful clock hides something | A peer may yet refute the clock, and what was hidden can then be handed over |

The keeper, the retraction, the rounds, the node's reading of its pool, three methods of `Pool` and the judging of a peer's clock went.

## Beside `c1710f9c`

It asks for a promise only where both ends offer bit 4,096. This release does not, and could not say Kept if it were asked. So that build hands everything over, waits its 4 s, and warns.
The other way round it takes Done for a request, reads its pool as it always has, and answers. The answer is read as a sign of life.

| Option | Why not |
|---|---|
| Answer Kept after a mere sync | `c1710f9c` would log an all-clear that nobody had read for, which is L24 and L73 again |
| Go on offering 4,096, and never answer | Just as safe, by reading, and the old build would go on sending Keeping and Done. But the bit would claim something that is no longer so. The cost of retiring it is T105 for an old node that never comes back, during an upgrade. Not built |
| Drop Done as well | T105's file has the cost: 15 of 17 networks refused digests until expiry |

## Tests

The stories of `stopping.rs` that bound what peers hold when a handover ends pass with the same limits, as does `rolling_stops`, in which a pool is removed as soon as its handover ends.
Five stories failed, all of which demanded that a peer whose clock is ahead is not counted. Only a promise needed that.

On real nodes, ten cases of the all-clear now ask the same of the handover, and pass. T77's is one: beside a peer whose disk reads 5 MB/s, the handover ends and the peer has the last payment.
Thirteen that tested a peer's promise, or files that a stop overlooked, are gone.

The audit now retires a node by import. In `bequest` the heirs lose power as soon as that has ended: 6 of 12 imports exited with 0, and none lost an OK. The others were given up after 4 s.
That trial's first run failed, by the new rule that a node whose time is in dispute answers 503. It now excuses that answer while a clock is wrong, and looks for the OKs once the clocks agree.
