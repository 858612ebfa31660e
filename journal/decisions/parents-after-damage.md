# Keeping parents before children after damage to a disk

**Status:** current.

- **The problem.** A transaction that a damaged disk has lost is fetched again from peers, and appended to the log. So the API listed it after its children. Meanwhile a new descendant was `accepted`, with an ancestor that was on no disk of the node.
- **The choice.** After damage the store reads the log from there on, and looks up every parent. One that lies behind its child is listed ahead of that child. While one is missing,
  the check waits, and so do the API's streams that have read past the damage, and the OKs for children. After 5 s [only its descendants do](../bugs/closed/N22-lost-parent-holds-up-the-rest.md). A scrub reads the whole pool in half a `ttl`, so that damage is found even where nobody reads.
- **The number.** The check takes 1.6 µs of processor time for each transaction behind the damage, and nothing while there is none. The scrub takes 0.35% of a core at the peak.

## How we knew

[The audit](../../audit/README.md) showed both, as exceptions that the documents made. `node/tests/node/ancestry.rs` shows them in seconds, with one damaged record and with a removed file.

## The options

Only the last was built at first. The others fail on a case, and not on a number. The third and fourth have since been added to it, with a bound, for a parent that does not come back.

| | |
|---|---|
| Give what comes back its old position | It needs no search, but it needs the IDs that were lost. They are in the segment's own index, which a removed file takes along, and which a segment that was never sealed does not have |
| Refuse children until the node has caught up with its peers | That fixes no listing. And a node that stands alone, or whose peers lack the parent too, has caught up at once |
| Hold each descendant back until its parent has been listed | Descendants can be most of the pool, and each stream would have to remember them, across a cursor too |
| Keep the set of descendants, and refuse only their children | The same size. It would spare unrelated payments a wait that is over in seconds whenever a peer has a copy |
| **List the parent ahead of its first child** | The table is no larger than what was lost, all streams share it, and the children say what belongs in it, however the parent was lost |

Only the numbers of the damaged segments are saved, as empty files, before the evidence is cleared away. The table is worked out again at each start, until what is in it has expired.
A second loss simply begins the check anew.

A follower that was already past the damage has seen the parent, and must not wait for it. So a cursor says whether its stream has crossed a gap. `partial=true` still gives all that is held, since that is how an operator saves
what is left. Its cursors say where it overran the check, and a follower that resumes from one goes back to there.

## What it costs

Two million transactions of 400 B in memory, half with a parent from the last ten seconds, and the first one damaged; a development build on a busy machine. The check took 3.2 s of processor time, and 5.3 s in all.
At that rate a full pool of 50 million that is damaged at its oldest end takes one or two minutes, in which the node is not ready and confirms no child. If the only copy of a parent is destroyed, the node stays unready until it expires.

## The scrub

A fixed rate is either a waste on a small pool or useless on a full one: at 2 MB/s, a pass that begins with the oldest segment is overtaken by expiry. So a pass takes half a `ttl` whatever the size, which reads each byte twice in its life.
It checks checksums and hashes nothing. At the peak's 7 MB/s, from memory, that took 0.35% of a core over 40 s.

## A segment that goes with its count

Each finished segment has [an empty file that gives its count](store-failed-reads.md), and `rm 000000001024*` takes both. Segments expire out of order, so a hole in their numbers proves nothing. One more file now lists them all.
It does not replace the counts: a list can be torn, and may find no room on a full disk. Then it counts as empty, and the counts still stand.

## A check of the audit's that could not be met

The audit listed a damaged node that was cut off, and asked both that every undamaged transaction be listed, and that none be listed without its parent. No node that has lost a parent can do both.
Now a partial listing may lack just those parents that the trial destroyed, any other listing may lack none, and a new follower of that node must get no child of theirs. None of the three is an exception.
