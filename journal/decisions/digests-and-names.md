# Comparing before a digest, and names that outlive a peer

**Status:** current.

## The problem

A 404 [asks the peers](asking-before-a-denial.md) about its ID. A digest or a whole listing went by the standing proof alone, so it left out what that proof
knowingly ignores: a minority's claim (W48), a dialler's (W184), what hides among shared payments (W40) and the last seconds before expiry (W186).
And what a peer had shown was kept as counts, which only that peer could settle. So whoever passed for it could settle them too (W47, W98, W199).
Each but W199 had a story that was expected to fail.

The hard part is a range that reaches the present. Two nodes under load are never equal there, and among wrong clocks they differ in every second of three minutes.
The question is therefore "do I now hold all that you held when I asked", which is a test for a subset.

## The barrier

`check/barrier.rs`. All reads that wait share one round with all peers, after the question whether those are sure of the range.

| Option | Overhead | Median wait | |
|---|---|---|---|
| Nobody asks | 13.8 B | | 14.1 B with the naming of claims switched off, so that costs nothing here |
| Split every range that differs, and name the slices that are left | 89.0 B | 1.3 s | This code with its parities switched off |
| **Parities, and splits only where those fail** | **22.2 B** | **0.69 s** | 99% within 1.5 s. None of 813 was refused |
| The same, with a digest each second | 39.9 B | 0.81 s | None of 4,049 was refused |

That is `odd-clocks-clients.toml` with 40 nodes and 1,500 tx/s, whose limit is 64 B, and one whole digest at each node every 5 s. The simulator's hosts were patched to ask.
Each figure is the mean of all nodes in one run, a few revisions before the last. Listeners had 42, 155 and, with a digest each second, 63 B, against 27 B with nobody asking.

Two earlier prototypes had been measured with a shorter warm-up, where nobody asking cost 25 B. One compared anew for each request, at 114 B.
The other named every range that differed, at 193 B. A third only asked whether peers were sure. That is kept as the first step, since it carries doubt from afar, but it compares nothing.

**Parities.** A sketch finds a difference at 32 bits for each member. But the asker already has the candidates: a sound peer lacks at most what came in the last 3 s.
So the peer gives the XOR of salted 128-bit vectors, in groups, and the asker solves a linear system for any subset of its recent arrivals that explains the difference.
That costs about two bits for each recent arrival, whatever the order in which they came, and one elimination serves all peers. What is still in flight joins the system as it arrives.
A peer that holds anything else passes once in 2^32.

Given up on paper:

- **Letting the sweeps count.** They leave out the last 12 s, come every 4 to 12 s, count orphans as held, and most began before the request. A read would wait a round and still need the newest stamps.
- **One sketch of the whole moving range.** The difference is all that is in flight in both directions, at 32 bits each, and its size has to be guessed.
- **Unsalted parities, kept up as transactions arrive.** They would cost no pass over the keys, but anyone can build a set whose XOR hides a chosen payment.

A leg splits with the messages and the `Evidence` of the cover. It does not use the sweep's listing, which guesses at subsets of sums and takes orphans for held.
A peer of `c1710f9c` gets plain splits, and is asked about a slice again until it is a subset.

## Names

`check/naming.rs` and `holdings/named.rs`. A claim that is not met within 0.75 s is pulled for its IDs alone. Whole IDs are kept, at 34 B each on the wire:
half of one would do, but the pool can look a whole one up, and an operator can read which payments are missing.

Nearly all the work was to keep names off lines that have no room. Each of these broke a story that bounds bytes or time:

| First try | What it broke | Now |
|---|---|---|
| Names took any room that the cap had for answers | A capped node sent 510 kB/s of its 100 to a crowd | 1% of the cap while bodies are held back |
| Filters described the asker's slices | 26 kB a question from a node capped at 500 B/s | A sketch first, and questions count against the cap |
| A fixed ration for each link | A backlog on a line of 500 B/s came too late | A peer that delivers names a twentieth of what it brings |
| Each comparison had the same claims named again | 1 kB in 12 s on that line | What has been named in full is remembered |
| Every peer's claims were named | A node with a thin downlink fetched 175 kB twice, against a limit of 120 | Not what two nodes claim alike |
| Claims among live traffic were named like a backlog's | Behind a capped node, 143 of 6,129 payments took over 10 s | A peer that delivers has 20 s for what was stamped since the link came up |

Seed 110 of `busy` stays on an edge. It failed in most of the variants that were tried, and passes in this one by chance: a capped node may save 0.2 s of its cap for checks, and with 0.1 s it fails.
In that world clients are let in again while all peers still lack 14,000 payments, for 5 s or for 16 s. Names only tip it: of 200 such worlds, 10 were late with them and 13 without.

**A wrong guess:** that those failures came from drawing salts, which shifts every later random choice. Deriving the salts from the link's cured none. One came from reading the cap's balance at each tick,
which made its lazy refill stricter.

## On real nodes

21 nodes had 600 tx/s for six minutes, with churn, a rolling restart, a cut of 90 s and a surge. Healthy ones refused 2.8% of digests and 2.7% of 404s, against 2.0% and 1.9% on `c1710f9c`, in one run each.
Every refusal was for not having caught up, nearly all just after the heal, and none came from a check. In the case `named_payments_outlast_their_holder`, `c1710f9c` gave 404 for 12 of 12, and this build 503.

## What a liar gains

A name cannot be checked, and a dialler that withholds a payment sends the same bytes as one that invents it (W184). So **any peer can stop a node's digests of one slice, and so its whole digests and listings, until that stamp expires.**
Before, that took an outbound peer. It stops no 404 but that of the invented ID, nor `/readyz`. A refusal comes before a wrong answer, and `partial=true` still answers.
It spreads one link, since a node tells those who ask what it is missing. To keep a stranger from stopping the whole network so, an inbound peer's names are told only while it is linked and has been of use.

## What stays

Counts and identities. Names are rationed, and peers of `c1710f9c` give none, so a large backlog is still mostly a count that only its holder can settle.
Deleting the messages that tell two listeners apart would bring W47 and W98 back for all that has no name.

## Names that the flood does not bring

World 1200009 of the search on real nodes never gave all six whole digests at once. One dialler joins five listeners, and all go on accepting. Nothing was missing for long, and no answer was wrong.

A read hurried a pull for what a peer had named, but not in the newest slices, which it left to the flood. The flood does not pass a node that only dials, so those came by the repair, after the read's 1.5 s had run out. Now they are fetched by ID, as a client's payment is, if they have not come within 400 ms.

| | Before | After |
|---|---|---|
| That world, eight runs | 4 failed | 0 failed, and 1 starved |
| Digests refused in `listeners_that_only_a_dialler_joins_give_digests_that_reach_the_present` | 6 of 60 | 0 |

The first guess was that a name had outlived a wiped holder, since the dialler is wiped in that world. But the digests of older stamps all agreed.
