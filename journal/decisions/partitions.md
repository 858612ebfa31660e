# Meeting again after a partition

**Status:** current.

- **The problem.** Perfect reconciliation heals nothing if the two sides never link again. TCP backs off for minutes, each side refills its slots from among itself,
  and by the end of the partition the listeners are full.
- **The choice.** A link that is silent for 10 s is dead. If half of a node's outbound peers fall silent, it dials replacements without waiting for that. A lost peer is dialled again almost without pause,
  and displaces the peer that replaced it. Listeners remember whom they lost, and make room for them.
- **The number.** The sides met again from the first version on. The hard part was the partition's *start*, when a side can be in pieces until its dead links are replaced. Replacing them early took delivery within a side from 10.3 s to 4.1, at p99 on the worst seed.

The rules are in `crates/protocol/src/links`. The tables are from the first design, at `d40050c` and before, which closed silent links after 3 s. That timer is gone, and [the last section](#dial-first-close-afterwards) has the present rule.

## Two cases that were missed

- **A node that starts during a partition** has lost nobody, so it never dialled across. Two addresses that did not answer now count as lost (`22465e1`). Found by reading.
- **A node that restarts where slots are scarce** found its own taken for good. Every 10 s a full listener now lets a stranger displace one of its newer peers (`24abe54`). Found by [the search for bugs](bugs-found-by-search.md).

## The start of a partition

A quarter of the nodes lose both upstream peers at once, and each replacement is as likely as not to be across the cut too.
This is p99 to the last node of the same side, in seconds, by `tidewire-lab sim scenarios/default.toml --seed N`:

| | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Replace an upstream peer that falls behind the other one, or is silent for 7 s (`451735f`) | 3.8 | 9.1 | **10.2** | 5.3 |
| And ping one that pauses, prefer a successor that has answered since, and probe sooner | 3.5 | 5.2 | **10.3** | 4.4 |
| And close a link 3 s after an unanswered ping (`5d39c90`) | 3.5 | 4.6 | 4.1 | 3.8 |

Each row adds to the one above. I had guessed that seed 3 was a closed ring of subscriptions. Only the last step moved it, which points to a side that was in pieces until its dead links were replaced.

## The small side

When a tenth of the network is cut off, nine in ten of its links and dials are dead. On real machines at 8 links a transaction needed 10.6 s at p99 to reach the rest of that side.
This is the slowest transaction of `partition-uneven.toml`, simulated with 20 s of it at 700 tx/s, over seeds 1 to 12:

| Give silent links up after 3 s, and make 32 dials at once | Mean, s | Worst |
|---|---|---|
| Never | 8.9 | 13.1 |
| When no peer at all answers | 8.6 | 12.5 |
| **When three in four are silent** | 7.8 | 10.5 |

I had guessed at nodes with no link at all. The trouble was islands: two listeners and a few nodes, each of which had one live link, and so dialled no others.

## Dial first, close afterwards

Closing links on a timer needed two exceptions. One was for a node whose own line had stalled. The other was for a node that was catching up, which must not drop a slow peer that may hold what it lacks.
Because of the second, a partition during a heal left nodes with one link for 10 s.

**Now a node dials first and closes afterwards** (`1f0a4ab`). While half of its outbound peers are silent it dials replacements, and gives the silent ones up once a new link is made.
If its own line has stalled, no new link is made, so none is closed. Both timers and both exceptions are gone. On the first seed of `partition-twice.toml`, shrunk, the old rule broke the promise of 10 s, and six seeds passed with the new.

A review showed that the second exception had done something that this did not. A wiped node whose only peer was slow over its first answer dialled an empty listener, gave the slow peer up, and said that it was ready, with nothing.
Now a sync peer that is replaced before its 10 s are over counts as one that [left without delivering](wiped-nodes.md#when-the-only-holder-cannot-read), so the node waits up to 30 s for it to come back (`261b173`).
The story is `the_only_holder_is_not_replaced_for_being_slow_over_its_first_answer`.

## Cut off twice, and then wiped

This is of the second design. At `d7645f4` this run broke **complete**, and with it **heal**, by three transactions:

    tidewire-lab sim scenarios/churn.toml --seed 201 --nodes 32 --outbound 8 --rate 100 \
        --set 'fault.0.every="3s"' --set 'fault.2.every="7s"' --set 'fault.3.every="10s"'

I suspected a pause between dials, or TCP's back-off. It was neither. This is node 21, from a print that was not committed:

| Time | |
|---|---|
| 528.76 s | It is cut off, alone. It accepts 23 transactions meanwhile, the three from 541.43 to 542.37 s. Its dead links are closed at 538 s |
| 550.93 s | The cut ends. The first new link is up 0.36 s later |
| 551.57 s | It has sent the five that were young enough to be announced again. The other 18 are left to the repair |
| 551.94 to 553.56 s | Peers pull 15 of those, oldest first, while the node fetches the 22 s that it missed. It offers a slice when its own comparisons reach it. The first to pull is killed at 552.27 s |
| 554.44 s | It is cut off again. A pull for two of the last three arrives 0.05 s later, and the answer never leaves |
| 574.04 s | That cut ends. The first link is up at 574.76 s |
| 574.77 s | It is wiped |

So the node was 3.5 s into a heal that may take 30, and had nearly finished. Nothing is promised of a transaction whose only copy is destroyed.
The checker excuses one that no node holds if its origin was wiped within 30 s of the OK. Here that was 32.4 to 33.3 s, of which the node was cut off for all but 4.2.

Announcing everything that is stranded on the first new link would have saved these three, and [raced the repair](custody.md#what-failed) in the first design.
A second cut that came a little sooner would defeat that too. The node is unchanged.

The checker was wrong, and its 30 s now leave out the time for which the origin was cut off alone. They do not start anew with each heal, as the promise's do,
and a node that had company on its side gets no more time. Whether an orphan is timed [still goes by the plain 30 s](../changed-tests.md#from-d90fb10-to-be02ab7).
