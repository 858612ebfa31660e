# Keep a gap where a whole side may be lost

**Status:** replaced by [a gap for each differing hash](all-that-was-shown.md). It had narrowed [W601](../bugs/closed/W601-holder-dies-before-it-has-told.md).

**Problem.** [Sparse samples](sparse-samples.md) assume that a node with many peers is not lost with all of them. A site that is cut off again is just that. If another node then brings the samples, the gap ends, and what only the site had is denied.
That had shown only under a patch. The search of losses now has worlds from seed 3,000,000 in which four or nine further peers die with the holder. In 5 of the first 400, only gaps denied.

**Choice.** On a new link, the first samples are all that the holder has in the stamps that differ, if that is 1,024 at most. Otherwise it says *Sparse*.
If such a peer goes while a sample is unmet, and no other live peer has a backlog, those stamps stay a gap that no sample ends. So the last link to a side decides.

## What was tried

"Only gaps" counts the first 400 of those worlds. Digests are those that `healthy_nodes_refuse_little_beside_restarts` refuses on its seed, with a limit of 10%.

| Design | Only gaps | Digests | Otherwise |
|---|---|---|---|
| Sparse samples alone | 5 | 6.1% | |
| All that was held before a link counts as held alone | 0 | 26.0% | 9, 12 and 26% on three more seeds, against 3 to 7 |
| A list of up to 8,192, or else a mark, which a node ignores while it catches up beside a whole peer ("Try listing or marking all that a node held before a link") | 0 | 18.3% | Six of the first 600 stories fail. A new node on a slow line takes 2.7 s for a payment, limit 1.9 |
| That, without stamps in which something is in flight | Not run | 18.3% | |
| **Complete samples up to 1,024, and a gap for the last peer with a backlog** | 1, and 2 beside later changes of timing | 6.1% | |
| And for any sparse peer that a catch-up has yet to cover ("Try a gap for any sparse peer…") | Mends one world of six | Within the limit | A death in a heal leaves a gap, where a story allows none |

In all 2,000 worlds, those that only gaps deny fell from 16 to 7, and all that they deny from 168 to 153. Debts deny in 172. The first 400 had guided the work.

**Why the sound design lost.** With late stamps, most links differ for their first two seconds. A hash cannot tell that from a loss, and a list of it is too long at any real rate. So a gap for each differing hash is [T33](../bugs/closed/T33-unproven-for-a-lifetime.md) again.
By estimate it is worse at Kestrel's size. A new node takes minutes to fill, one of its 32 peers mostly leaves meanwhile, and it would then refuse for two hours.
Stories that are as old as gaps demand that a peer which is merely behind leaves none. One that also holds a few lost payments looks the same. **Both cannot be had without a proof that one set contains another.**

## What it costs

The bytes are of `tidewire-lab sim scenarios/churn.toml --seed 1 --nodes 40 --duration 90s`, one run each. The later build has two other changes too.

| | Before (`483dbc6d`) | After |
|---|---|---|
| Overhead at 100 tx/s | 48.9 B | 50.3 B |
| At 1,000 tx/s | 19.25 B | 19.24 B |
| Needless lasting refusals in the oracle's 500 loss worlds from seed 31,900,000 | 16 | 29 |

Both builds broke `ready` once in those simulations, but for the later one at 100 tx/s: a node was ready 6 s after a pause while it lacked up to seven payments. That was not traced.

`a_listener_that_dies_as_it_catches_up_after_a_cut_seldom_leaves_a_gap` now leaves the two gaps that it allows.

## The checks of issue 73

They ran on the protocol of `0904830f`, on a busy machine.

**The oracle** (`SHRINK=0`) found no wrong answer. The machine had no time for the 10,000 and 3,000 worlds that the issue asks for.

| Worlds | First seeds | Needless lasting refusals |
|---|---|---|
| 5,000 usual ones | 470,000, 14,700,000 and 24,700,000 | 22. Ten are without any loss of a node, and none was traced. Of the first eight of those, seven refuse without this change too |
| 1,750 loss worlds | 31,900,000 | 113, or **6.5%, where the aim is 1%** |

**Ordinary life** had 24 real nodes, 500 payments a second and 450 s, with two or three runs at once on five or six cores. **Four of five runs miss their limit of 5%, and none answers 99% with `gaps=true`.**
No payment was missing at any node. No OK of over 10 s ago got a 404, but for 23 within 10 s of a heal, which the checker allows.

| Seed | Fresh 404s refused | Digests | With `gaps=true` | Nodes that refuse at the end |
|---|---|---|---|---|
| 9101 | 5.0% | 8.0% | 2.6% | 0 |
| 9102 | 3.4% | 2.9% | 1.5% | 0 |
| 9103 | 16.2% | 29.3% | 17.8% | 6 |
| 9104 | 12.5% | 11.3% | 9.3% | 0 |
| 9105 | 8.4% | 9.1% | 6.4% | 0 |
| 9100, two small commits earlier | 5.7% | 11.3% | 3.6% | 0 |

In 9103 a listener vanished one second after a cut had healed. It left one dialler a `never_covered` gap, most likely by this rule, and that node's peers refused with it. Nothing was lost, and `gaps=true` was answered throughout the last minute.
Most of that run's refusals were earlier, and over all stamps. Two listeners each kept a wait of 30 s for one that had vanished.

**An operator can end a real gap.** Among 20 nodes, one with a thin uplink died with 2,282 payments. The other 19 were ready, said `partial`, refused a whole digest, and gave one with `gaps=true`.
`tidewire status` named the peer, the range and the four nodes with the gap. At the next look, 15 s after `tidewire forget gaps`, all 19 gave digests, with no restart.

## Wrong guesses

- **That listing what has only one other known holder would do.** It would have mended the worlds of the patch. In a real site each payment has five holders or ten.
- **That a list is cheap if it goes once.** A returning node gets it on each link, ahead of new payments.
- **That a circuit can leave this gap too.** Its far end may never be in reach again, and three stories refused for good.
- **That a dialler's first samples should go with its first pull.** That mended no world, and made `so_do_they_on_a_very_thin_line` late.

## Three fixes, read again

| Fix | Can it give a wrong answer? |
|---|---|
| T960, the least doubt after 30 s | **Yes:** [W1000](../bugs/closed/W1000-late-holder-in-a-long-catch-up.md), by a story |
| Receipts for the flood only on up to 24 links | No, by reading. A receipt only shrinks a claim, so fewer can only prolong a gap |
| T962, a range is taken back at once | No, by reading. That happens only when nothing past its grace is unconfirmed, and the invariant of claims is checked at each tick |
