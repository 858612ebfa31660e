# Keeping every difference

**Status:** replaced by [gaps](evidence.md), as far as a departed peer goes. A linked peer that is slow still counts wherever it differs.

## The problem

Readiness kept what a peer had shown in seven forms: counts, samples, an outline, a description, unresolved ranges, crowded slices, and what was left unsaid. Each was kept in some states and not in others.
Every wrong answer of [W155](../bugs/closed/W155-more-worlds-that-fail.md) was a fingerprint that fell between them, and each fix had added a form.

## Three principles

1. **Every fingerprint that differs is kept until there is evidence** (`readiness/differences.rs`). It says what may not be denied.
2. **Counts and samples only say that the node is behind** (`readiness/record.rs`). They prove nothing.
3. **A peer that answers is asked.** What it has shown stops a 404 only once it does not say no to that very ID.

The first cured all four open seeds at the first try. With it, five forms were deleted at once, and 407 of the 413 stories of readiness ended as before.
Of the other six, two were expected failures that had come to pass, three were mistakes in the new code, and one asserted a field of the status.

## What the stories still need

Each of 28 rules was switched off in turn against the 306 quickest stories. Most of those that none needed were then switched off together against all 430.

| Rule | Without it | |
|---|---|---|
| Trials, bearing a peer out by what others bring, the undescribed rest of a backlog, an overflowed record, a minority that binds if uncontested, or if turned away | Nothing is denied. Two seeds of T33 pass | Deleted |
| Covering a slice once just what the peer had has arrived | A node under load is ready later, which a rolling upgrade showed | Deleted, and put back |
| The last look | 7 stories fail | Kept |
| Waiting while the word "unfed" fades | 3 | Kept |
| Old stamps by the flood, announced submissions, writing off a mute peer | 2 each | Kept |
| Samples, hidden backlogs, guessing, the tail of a backlog, and each of four ways in which a departed peer's word lasts, and a caveat that is taken back | 1 each | Kept |
| A backlog that pours in, or has one supplier | `/readyz` is wrong in 2 | Kept |
| Answers that wait behind a backlog | Seed 913786 denies, with others off too | Kept |
| Offering gains | None. But on a line of nodes that start together, a last look can then come before the peer's own pull | Kept, by reasoning alone |

So the aim of half the lines was missed by far. Most of what is left is there because a peer that has gone cannot be asked, because `partial` and `/readyz` ask nobody, or because `c1710f9c` goes by the same words.

**A wrong guess:** that a difference should count whenever its peer has delivered there late. Among late stamps that never ends, and five stories failed.

Of 10,000 fresh worlds after the deletions, one gave a wrong digest. In 7012224 a peer whose reads failed sent an empty batch and said Done, which [a real node does not](../bugs/closed/W81-receipt-for-a-body-left-out.md). Such a pull now proves nothing.

## Leaving linked peers to the question

A node that has caught up gives a 404 although a linked peer binds or leaves the stamp unproven, if that peer says no itself. Such a peer is never excused or overruled.

At first that also held for a node whose outbound peers are all behind, which cured T90. But a node that a question reaches twice is neutral the second time.
In seed 7003249 it came round a ring first, the one peer that waited for a dead holder said no, and 157 payments were denied. The commit "Let no question stand in for being fed" undid that.
A flag in the question, that the asker will heed a doubt, should make it sound. That was not built.

Polling for 200 payments also crowded a line of 500 B/s with replies. So a peer that owes a stamp is not asked about it while its replies take over a second.

## Snapshots

They now leave behind every probe of a catch-up, the first included, and on both links with a listener. Real nodes showed why debts had stayed: the second link had no snapshot, and slices were shown after the last one.
For those, the search now ranks first what the snapshot is known to have had. Taking them for "still on their way" would have been simpler, but could deny a payment.

## Processor time

What each peer is told leaves that peer out, and was worked out anew for each at every tick. Now the two worst are found once (`readiness/telling.rs`). That gain was not measured by itself.
A debt keeps 64 counts in place of 512, no outline, and each fingerprint once. Before the first of these, readiness's own functions had 2.3% of the samples in one heal of 36 real nodes on 8 cores. That leaves out what they call, and the heal did not finish.

## Ordinary life

30 real nodes at 1,200 tx/s for 11 minutes, with churn, a rolling restart, a cut of 90 s and a surge. Seed 1, one run each, in the dev profile on five crowded cores. The share of 503s at healthy nodes, where 5% are allowed:

| | Fresh 404s | Old 404s | Digests | Nodes with a debt at the end |
|---|---|---|---|---|
| Every difference kept | 5.6% | 5.6% | 10.5% | 1 |
| And the question decides | 2.2% | 4.3% | 12.2% | 3 |
| And one walk, snapshots on both links, and guessing from them | 2.5% | 2.3% | 10.9% | 1 |
| And the two mends below | 2.1% | 2.0% | 2.4% | 0 |

The second and third rows still let the question decide for a node that is unfed. The half minute of the heal, in which nodes do lack payments, has most of the refused 404s, so 99% is out of reach until that is shorter.
Digests were also refused for 30 s after each clean restart, and after each pause. A peer that is stopping admits nothing more, and so differs. And an answer that had waited out a pause made its link rest for 20 s. Both are mended.
