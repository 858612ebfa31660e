# One cover for each peer

**Status:** current.

## The problem

Readiness had 5,100 lines without its tests, and healthy nodes refused up to 16% of 404s in ordinary life. [Two attempts](catching-up-sooner.md) to remove single machines had gained 170 lines.

The refusals were put down to [lasting debts](../bugs/closed/T33-unproven-for-a-lifetime.md). For 404s that was a wrong guess. In a run of 30 real nodes, nearly all came in the 80 s after a heal, in which every node refused everything.
A node that fell behind began a full catch-up. So did all the others, none could vouch, and each had to cover all its peers several times.

## The design

| Before | Now |
|---|---|
| Two sets of open ranges, rechecks, newcomers, a last look, a final look, offers of gains, and comparisons "anew" | One cover for each peer, which proves a time. The time that is wanted is worked out at each tick |
| Doubt, unfed and caveat each had a rule for being taken back | One word. A milder one counts once its sender has been covered |
| Falling behind was a lapse | The peer is *ahead*. That stops digests and `/readyz`, and a 404 takes that peer's own "no" |
| Debts with counts, debts that were met, and unheard peers | One list of ranges. A count is a kind of range |
| Four lists of what departed peers had said | One |
| A 404 was refused in the hull of all debts | Only in their own slices |

## Questions

- **A node whose outbound peers are all behind asks them.** That had [failed before](every-difference.md#leaving-linked-peers-to-the-question): a peer that the question reached first by another way was neutral, and its doubt was lost. Now an asker with more fuel than the first gets the whole reply. Fuel falls along every wait, so none is circular.
- **A peer that holds more only has to speak for its own pool.** When it also had to be sure, one listener's doubt went round all nodes in a heal.

Three listeners that are fetching a backlog refused all 404s for other stamps, and now refuse at most 1% (`stories/behind.rs`).

## What had to come back

Each of these was left out of the first version, and a story then got a wrong answer or a status without `partial`.

- A wait of up to 6 s after a return, while payments from before it keep arriving. That is all that is left of the last look.
- An unmet count stands for all later stamps of its debt, since the peer had not yet shown those.
- A peer that is catching up, and has just delivered an old stamp, may hide a backlog for 8 s.
- A full node is unsure for 10 s after any peer has left.

## What lost

- **Six prompt outbound peers outweigh the slow ones** (`47106c42`). Beside four starved listeners of twenty, refused 404s fell from 91% to under 1%.
  But the holder of a backlog on a thin line is slow too, and [its payments were denied](../bugs/closed/W261-slow-holder-among-prompt-peers.md). No story with a slow holder had enough nodes to show that.
- **Keeping a peer's parities of a busy slice** (`f3bedc30`), to settle its debt after its death. Its own story still failed, and lasting debts remained in ordinary life.
- **Leaving recent stamps out of a catch-up's last cover** (`14481767`). Slow machines then took 6,755 splits and pulls in place of 11,000, but a backlog that was stamped ahead was denied.

## What it broke

An independent check on real nodes found three more faults, which no story had shown. All are fixed:
[W262](../bugs/closed/W262-ready-once-a-holder-has-died.md), [W263](../bugs/closed/W263-caught-up-in-a-heal.md), and the return of [H26](../bugs/closed/H26-one-full-peer-unsettles-the-rest.md).

## Results

Readiness went from 5,164 lines to 4,147. The aim was 3,000 fewer. Snapshots, names, the conduit and visits stay, since each cures a bug that has a test.

**Ordinary life missed its target** of 99% of 404s. These are the percentages refused of fresh 404s, old 404s and digests, one run each, by a script of ordinary faults on real nodes, which is not in this repository.
"After" still had the first two losing designs, and was not run again without them. "Before" is from [an earlier build](catching-up-sooner.md).

| Options | Seed | Before | After |
|---|---|---|---|
| Defaults | 1 | 6.5, 5.0, 15.8 | 4.0, 4.8, 16.8. Delivery took 15 s at p99 |
| | 2 | 14.4, 15.9, 40.8 | 2.0, 1.2, 6.1 |
| | 3 | 2.9, 4.4, 10.1 | 11.0, 6.7, 23.6. A heal took over 30 s |
| `--spend-others 0` | 1 | 3.3, 3.2, 5.6 | 0.4, 0.3, 4.0. The only pass |
| | 2 | 1.3, 1.7, 4.4 | 3.0, 3.8, 12.2 |
| | 3 | 0.9, 1.0, 1.9 | 2.0, 1.3, 7.4 |

So these runs show no clear gain. Most refusals that are left come from lasting debts of dead listeners, at one to seven nodes.

**A catch-up costs more.** Where no peer vouches, each is covered once more when it stops waiting for others. That replaced the offers of gains.
In `children_that_set_out_late_in_a_slow_network_cost_few_exchanges`, 100 slow machines start together under load:

| | Splits and pulls (limit 8,000) | Seconds unready, of 1,200 |
|---|---|---|
| Before | 6,977 | 580 |
| `47106c42` | 18,856 | 515 |
| Open slices are asked for again only where a catch-up needs it (`fec9499e`) | 10,999 | 562 |
| Only for its first cover | 11,772 | 1,200 |
| The same without the last cover, which is unsound | 5,933 | 516 |

Most small variants that kept the last cover left all nodes unready for the whole run. So a common start of slow machines under load has little margin.

**The searches found no wrong answer in `9839392d`.** Of 32 real worlds from seed 2300000, 31 passed and 2300022 was unsettled.
Of the oracle's 1,500 from 9000000, three stayed unsure after a loss (9000073, 9001103, 9001320) and one was late (9000402). 9000073 and 9000402 fail on `0fd45181` too. The other two were not tried there.

A node that is short of processor time now does not ask again for open slices at all (`9698be71`), and that test passes. Longer pauses gave 12,500 to 15,900, and never asking again failed the oracle's seed 700878.
