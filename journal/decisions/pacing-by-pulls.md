# Pacing clients by what peers pull

**Status:** current. It adds to [one queue](one-queue.md).

- **The problem.** `busy` went by receipts. What left by pulls had no bound: behind a full peer ([N103](../bugs/closed/N103-never-busy-behind-a-full-peer.md)), and for diallers with no other way ([N26](../bugs/closed/N26-thin-uplink-between-peers.md)).
- **The choice.** One place sees every body batch that leaves, on links and circuits. A peer that keeps losing ground holds clients to a share of its pace, if it is the best way out or takes a fair part of a full line.
  That applies to circuits at once, and [to links](#for-links-too) once they cannot just be healing.
- **The number.** Offered 1.2 to 4 times a cap of about 500 payments a second behind a full peer, a node accepts 486, which cross in 4.3 s.

## Refusing clients, or ending the link

Each row is the five lines of `busy::twins`, with three strangers for 240 s. Posing strangers cost clients just what honest ones do.

| Design | Accepted | A stranger is behind by | Refused beside 16 strangers under a cap |
|---|---|---|---|
| Before | 40 to 57% | 17 to 163 s | 88% |
| Refusing clients (the commit "Refuse no light load while peers copy the pool under a cap") | 31 to 38% | 1 to 3 s | 88%, in a draft |
| Ending the link of a stranger that would set the pace (the commit "Try ending the link of a stranger that falls behind") | 31 to 38% | 1 to 3 s | 88% |

Ending the link gained clients nothing. Why they were refused just as much was not traced. No other listener was there to refer the strangers to, which is the case that matters.
Refusing is the better, since it cuts no honest peer off. But it also refused light loads in a heal, so at first neither was kept for links.

**What a stranger can do:** while the line is full, one whose circuit pulls a quarter as much as the best peer is sent can hold clients to a tenth of that.

## Wrong guesses

| Guess | What happened | Cure |
|---|---|---|
| The age of what is pulled is the measure | At four times the line, payments still took 24 to 38 s in the second minute | The wait that the next submission faces: 5 s |
| A growing wait is enough | Ten stories of heals and opening windows got `busy` | 5 s of losing ground, a wait of 10 s and 192 KiB. It costs the first seconds: at four times the line they take a minute to leave |
| The limit can be a share of the present pace | Over a long way the wait is long under any load, so both would sink | A share of the best pace since it last lost ground |
| Two seconds show whether it loses ground | Pulls come in lumps over a long way: 9% of a light load was refused for good | [Three quarters of its best pace](../bugs/closed/T236-pacing-outlasts-an-overload.md). Twenty seconds cured it too, but see the last row |
| Any late peer under a window has no other way | A node with well-linked peers accepted 17,000 of the 45,000 that its line carried | What it lacks must be 20 s old. Waiting 20 s in its place left a dialler 67 s behind |
| On a full line all answers queue | A link that was made meanwhile shows no queue. In a draft that trusted queues less, a circuit was 118 s behind | None. With half, and the longer memory, one was 94 s behind. Both were taken back |

## For links too

After a cut every peer pulls, whether or not it has another way. Pacing for those refused 3.9% of a light load in `few-holders.toml`. Two signs tell a heal from dependence, and either will do:

- The peer has pulled late submissions for over 30 s, which is all that a heal may take.
- The line is full, and no outbound peer pulls late. After a cut they would.

With those, that scenario keeps its limits. [N26](../bugs/closed/N26-thin-uplink-between-peers.md#diallers-set-the-pace) has each step's figures on real nodes.

Beside a peer that takes the flood, a circuit's best pace used to be what it had while clients were refused. It now fades in 30 s, and a limit is renewed for 5 s after the line last seemed full.
The slowest payments of six such stories went from 7 to 16 s to 4 to 10 s. Renewing alone left 16 s. Renewing whether or not the peer was stretched left 40 s.

From seed 100,000 on, the search draws a full peer in two worlds of five, and no first hops in one of ten. Of seeds 630,000 to 630,499:

| Rule | Worlds that break it |
|---|---|
| No peer lacks more at the end than after 90 s | 1, which is [N131](../bugs/closed/N131-chains-stay-behind-a-very-thin-line.md) |
| A time comes when nothing has waited 20 s | 4. In the other three the backlog shrinks |
| 10 s at p99, once the node has had 20 s to notice | 57 |
| The same in [the first seconds](../bugs/open/T2-accepted-before-noticing.md) | 82 |
| Half the line is not refused | 26 |

## Not covered

- A node that gets receipts from one peer is not held back by a slow full node that alone leads to others.
- A full node's queue is out of sight. Only one with a cap [keeps it short](../bugs/closed/T270-late-across-a-capped-full-node.md).
