# How a common start ends

**Status:** current.

## The problem

After a common start nobody can vouch for anybody. A node then waited until every node within five links was settled, at one moment. Among thousands some node is always restarting ([T960](../bugs/closed/T960-common-start-never-ends.md)) or starved ([T1110](../bugs/closed/T1110-starved-node-holds-up-a-common-start.md)), so 20,000 real nodes gave no 404 at all.
Going by the least doubt that each peer had said cured that, and [denied what a late holder had](../bugs/closed/W1000-late-holder-in-a-long-catch-up.md). A doubt mixes ignorance ("not covered yet") with evidence ("has shown more"), and only the second may count again.

## The options

| Option | Result |
|---|---|
| Count rounds in a message of their own, each after a cover | A trial's design, and its figures: 48 real nodes answer in 18 to 22 s. Never with a lag of 6 or 9 s, nor if a starved node's peers restart. It keeps the old doubt beside the rounds, and takes up to five covers on each link where two did. It was read, and not ported |
| Only a timer: after 30 s nothing but evidence counts | Not built. It forgets a holder that was there from the start, if no count betrays it or it lies behind a node that is still copying |
| **The doubt itself can only fall, once the node has had its first links. Evidence puts the old rule back in force** | 48 real nodes answer in 19 s, with no further cover. While any evidence is about, nodes behave just as 0.3.0 does |

The trial's idea is kept: a second number, which says that an uncovered peer has shown something that *the receiver lacks too*. Without that test, each node that restarts with a backlog would be evidence.
But here that number only switches the old rule on, so there is one count and one set of covers. A node of 0.3.0 lacks its feature bit, so all its doubt is taken for evidence, and a mixed network waits as it used to.

The trial listed three holes, by reading.

| Hole | Now |
|---|---|
| A holder that linked under 3 s ago | After evidence, the old rule stays in force for as long again, up to 10 s. So one that links just as the last has been covered is waited for. Otherwise the hole is left: a start that ends amid new links cannot wait for each |
| One that no count or sample betrays | It is never covered, so it holds all up if it was there from the start. If it comes later, stalling or refusing a comparison is evidence |
| One behind a node that is still copying | The same if that node was there from the start. A later one holds up only its own peers until it has copied their pools |

## A starved node

Its lease lapses at every tick, and each lapse threw away its covers. Three designs were built, of which only the last was committed. The times are for 60 simulated listeners at 20 tx/s, and the denials are of the search below, in an earlier form for the first two.

| Design | Lag of 3 s | With restarts | 6 s | 9 s | Worlds that deny |
|---|---|---|---|---|---|
| After 30 s it says 2, unless it has a count overdue | 45 s | 104 s | Never | Never | 8 of 150 |
| Its peers stop heeding it after 30 s, unless it says that it has been shown old stamps | 53 s | Never | 109 s | Never | 29 of 400 |
| **It keeps its covers going, and need cover only the stamps from before its first lapse** | 35 s | 46 s | 101 s | 152 s | 18 of 400 in that form, all but one with a lag of 6 s or more |

The first two guess from counts, and a starved node's counts mean nothing: it always lacks what is new, and one wide range holds all history. So they held everybody up for false evidence, and missed the true. The third is a proof, only of less.
Two more rules were needed for it. From a lag of 6 s, those who dial the node give up before it has answered, so a link that never lasts stops counting after 30 s. At 9 s it may fetch nothing at all, and after a minute of that it counts as a cut.

**Wrong guesses.**

- That a short-lived peer needs no rule of its own. If each node is linked to all that restart, those pass a doubt from one to the next for ever. With the rule for short links, 18 and 36 such nodes are whole after 55 s.
- That evidence need not be told to a peer that is unsettled itself. A node beside the starved one is so for good, and blocked it. Now that holds for 10 s.
- That a departed peer's doubt matters only if it is the greatest, as before. A doubt that can only fall keeps each dip, so every one now counts for 10 s, or until its peer is back.

## The search

`stories/common_starts.rs` draws a ring of four to seven nodes with chords, empty or with a common history, and one holder that lets go after a while. A second holder never delivers, or does not split, or refuses to compare.
It is there from the start, or comes as late as the very second in which the first lets go, perhaps behind a new node. Nodes restart every 2 to 7 s in three worlds of five, and in half of them one is starved.

Of the 400 worlds on which the design was worked out, none denies unless the peers of a starved node restart. Those are [the cost](#what-it-costs), and are left out unless `PARTING=1` is set.
Of 500 fresh seeds, from 1000, about 350 are played then, and two deny. In 1287 the old rule does too, after 2 s. In 1142 the holder's link comes a second *after* the first has let go, which is the hole that is left.

## What it costs

- **A holder whose only way leads through a starved node can be denied, while that node's peers keep restarting.** That took 40 s or more, in 15 of the 400 worlds. With the old rule none denied, since none ever answered. The rule for short links is the cause in 12 of them, and in the others the starved node had lost all its links.
  Those nodes have never heard from the holder, so [the promises](../../docs/promises.md#what-a-404-cannot-tell-you) allow it, and a running network answers the same. Letting a starved node give evidence without a cover mended 5, and would let each such node stop the network.
- 235 lines. The old rule is the first phase of the new one, so nothing could be deleted.

## On the way

A story with round trips of 1.4 s needed 40 of its 45 s, and then 50. Pings followed each other so closely that a link was never idle for the probe of a cover, for up to 16 s.
Now any probe closes the stamps that cannot be compared (44 s), and a calm node's ping on such a link is that probe (39 s).

At first each link began with that number at 6, and needed no feature bit. So every start sent one more message on each link, and that alone made 28 payments late in a story on 30 kB/s, where 20 are allowed. With the bit, a start without evidence sends none.
