# How far a peer may fall behind what clients submit

**Status:** superseded by [one-queue](one-queue.md).

**The problem** was [N26](../bugs/closed/N26-thin-uplink-between-peers.md): a node kept accepting while its peers fell ever further behind, so that after a `ttl` payments would have expired on the way.
**The choice** is one bound that goes by what has left the node (`flood/uplink/arrears.rs`), in place of the laggards and their part of the ration.
**The number:** of 591 overloaded worlds, 47 ended with a peer over 20 s behind, and 7 do now. The backlog grows in 2 of those 7. Light loads after an outage met `busy` in 104 of 322 worlds, and do in 106.

## How we knew

The search (`busy::in_any`) was run on seeds 0 to 2,499 and 10,000 to 10,999, kept to two sets:

- **Overloaded:** a load over 1, several peers, and either no other way between them, strangers, or payments of 60 kB.
- **Light:** a load of at most 0.5, several peers, and an outage.

Designs were compared on the seeds below 1,000 and from 10,000 to 10,399, which is 244 and 126 worlds. The others were looked at twice, and the first look led to one change.
A trace of each link's round trip, and of the age of what it pulled, showed three causes:

| Cause | Seeds | What the node saw |
|---|---|---|
| The first hop is prompt, so the clients' window lapses. The old rule for late peers applied only under that window | 463, 457, 284 | One peer pulled submissions that were 120 s old |
| The line is so full that answers take 40 s, which passes for a cut | 10058, 301, 20276 | Peers were alive, and answered nothing |
| Clients were charged by an estimate of the copies, which left out comparisons and dropped orphans | 726, 835, 337 | A ration that was always just too large |

## The rule

A peer's *gap* is the bytes accepted since the oldest submission that it still pulls. A gap in bytes, unlike an age, shrinks while a burst drains, and no stamp enters into it.
[The reference](../../docs/protocol.md) has the rest, and [N26](../bugs/closed/N26-thin-uplink-between-peers.md#a-minority-falls-behind-a-line-with-no-cap) the test of the line that came later.

## The options

Each row is the count of worlds that break a rule. *Behind* is of the 244, and *needless* of the 126.

| Design | Behind | Needless | Why not |
|---|---|---|---|
| Before | 19 | 39 | |
| An earlier trial: `busy` while a peer pulls ever older submissions and half of the outbound peers are late or queue | Not run here | | It cured 463 and 457, and broke three stories |
| Clients earn half of the mean of what losing peers pull, and are free while under 70% of the line is in use | 10 | | One peer takes most of the line, and the others stand still |
| The same, free under 50%, and never | 5, 4 | | Never free lets one slow peer set the node's rate |
| Clients earn half of what the slowest pulls | 7 | 60 | Pulls of chains bring orphans that are dropped, so bytes are no progress |
| The same beside the old laggards | 2 | | More code, and two rules for one job |
| Clients earn nothing. A peer is losing if its gap has grown since the last 10 s | 4 | 60 | Pulls are out of order, so every heal passes for that |
| The same, held to the gap of its first 20 s: half as much again, less a tenth in each 10 s | 5 | 40 | A stranger could shut a capped node |
| With a trickle of a quarter of the line for clients, divided among the late peers | 8 | 39 | Too much, where chains waste most of what is pulled |
| An eighth, and none once half of the outbound peers are late | 5 | 39 | A peer whose answer waits for over 20 s was forgotten |
| A peer stays late while its answer waits | 2 | 40 | Kept, with the changes below |

The commit "Keep the trial in which clients earn by what late peers pull" has the rows with earnings, as one file with its switches.

Six changes came from other tests, and each was measured by itself:

| Change | Before | After |
|---|---|---|
| A peer that pulls what others have confirmed is in arrears after 10 s, if clients have a window and all answers queue. The old rule had that | Two peers behind 24 lines of 22 to 28 kB/s: over 10 s behind on 9, where it had been 3 | On 1 |
| An idle line earns clients an allowance, in place of opening the gate | Five worlds with bursts of up to a megabyte still grew, by a burst at each dip | None of them did |
| The clients' window stays while they are turned away | Seed 115 was late, by the rush at each reopening | It is not |
| Only stretches of the pool that are mostly the node's own submissions count | A capped node that carried others' traffic refused 156 of 1,200 of its own | None |
| Under a cap, clients may use all that is unused, and not only half | A slow peer left them 63 kB/s of 200 | 131, and none of the 314 capped worlds is behind, as before |
| A late peer lowers the ration while the cap binds, and not only under a window. It came after the figures at the top | Seed 39 was late again after other changes, and so were 7 of 24 capped worlds | It is not, and 4 are. One is needlessly `busy` either way |

**Wrong guesses.** That the peer which pays clients would pace them smoothly, as an acknowledgement clock does. That a spell without pulls says something of a gap: a peer that had caught up then seemed to be losing.
That making a late stranger lower the ration would do in place of the first change above: it changed 3 of the 24 lines, one for the worse.

## What it costs

- **Throughput under an overload.** Once a peer is in arrears, clients wait until it has caught up, and the line idles for up to 4 s after that. Behind those 24 lines they got 4,000 to 7,000 payments through in a minute, where it was 5,000 to 8,000.
  On real nodes with two and four peers, one run each, 52% and 48% were accepted, where it was 67% and 68%. Over the 591 worlds, those that used under a third of the line fell from 51 to 31.
- **A slow peer beside an overloaded cap** leaves clients 131 kB/s of 200, where it was 151. Without a cap it should leave them 40% of the line, which was not measured. Under a load that the line carries it costs them nothing.
- **Code.** It is 260 lines, and the laggards, their trail and their part of the ration were about 250.
