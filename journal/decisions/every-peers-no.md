# An absence takes every peer's no

**Status:** current. It replaces the rules for whom to wait for in [asking before a denial](asking-before-a-denial.md).

**Problem.** More than a dozen ways to get an accepted payment denied had one cause: denial was the default. A peer counted as having said no if it was never asked,
was late, could not look, showed a difference or doubted. Each excuse had been added to spare a 503, and questions and digests each had their own.

**Choice.** One function, `Answer::allows_absence` in `denial/rule.rs`, judges each peer for IDs and for ranges. Only a no will do, and only a stranger may withhold its answer.
No message has changed its form, so the rule holds beside both earlier releases.

## The decisions within it

- **First hand against hearsay.** An Unsure *remark* is now given only for the sender's own doubt, and binds. What it has merely heard lowers its *word*, which a sure outbound peer still overrules.
  To let all doubt bind was dropped on paper: each listener that catches up would stop the 404s of its 150 peers, for payments that have reached none of them. `16d6c9c3` gives remarks for both, which errs towards 503.
- **A stranger that answers is heard.** Its proof, its answer to a survey, or a difference in a check holds it to the rule. Its bare `Unable` or doubt does not ([W322](../bugs/closed/W322-stranger-that-cannot-look.md)).
- **No peer loses its link for being late, or for saying `Unable`.** That would bound what a liar gains. But a peer with a slow line, a failing disk or a spent budget does the same, and its payments would be denied once it was dropped.
- **A link that ends in a wave's first half** is left out, and any other link to that peer is asked.
- **Replies overtake queued bodies,** but not a doubt, which may change what they are worth. They take turns with bodies, so polling cannot starve a thin line.
  They are not sent *while* a batch waits for the disk or the thread: the link would hold a permit that all links share while its socket is blocked.

## What failed

| Attempt | Result |
|---|---|
| Refuse whenever a link ends under a question | 2 of 30 misses were refused beside four restarts with 32 links, against none with 8 |
| Begin a new wave then | A question in a heal cost more than its fuel of 512 |
| Let every debt of a full peer bind | A full node cannot settle a debt, so its peers refused for good after one restart beyond it. A debt to a peer that is back is hearsay, since the question is forwarded to that peer |
| Let a peer's wait for its own dials bind | Each start or return of a peer caused 503s, for up to 3 s. It knows of no payment then, so that is hearsay, like the rest of a catch-up |
| Call it hearsay when a question runs out of fuel | [W307](../bugs/closed/W307-question-runs-out-of-fuel.md) |
| Drop a peer that has been late for 30 s (`ad4c8d58`) | It ended the refusal, once the peer was not dialled again for 15 s. But it broke the promise that a slow peer is not cut off, so it was removed, and [T228](../bugs/open/T228-late-peer-stops-denials.md) is open |

## Measured

Real nodes on four shared cores, single runs of the optimised dev build.

| | `16d6c9c3` | Now |
|---|---|---|
| The 15 cases of H102, W35 and W277 to W288 | All fail | All pass |
| One frozen peer among 32 | No 503 | 503 for every miss, for 10 s |

A dialler on 1 Mbit/s accepted 3 MB in payments of 30 kB, while its listener was asked for misses. With replies in line, 5 of 5 got 503. With replies ahead, 6 of 6 got 404, in 1.9 s at the median.
The burst crossed in 25 s both times. With payments of 400 B nearly all misses got 503 either way, as on `16d6c9c3`.

Two recorded networks of 15 nodes took 104,657 payments under 73 faults, the second with thin lines and nodes of `c1710f9c`. No answer denied what a linked peer held. They refused 40% and 48% of digests.

## Denials several hops from a holder that is back

Earlier records had 24 of those, three to six hops away. The two new ones had none, but were only two and four hops across. By reading: old payments are not flooded, so they go one hop with each comparison, in 2 to 12 s.
A node learns of them when a peer has been shown them, which is two hops from the holder. Further off, nothing tells it from a partition that lasts. That is the first of the [exceptions](../../docs/promises.md#what-a-404-cannot-tell-you).

## What it costs

- Any one of a node's peers can stop its 404s and digests: for 10 s by freezing, and for as long as it is too slow, cannot read, or has a debt in those stamps.
- So can a liar, once it has delivered one transaction, until it is banned.
