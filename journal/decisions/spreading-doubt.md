# One node's doubt stays with that node

**Status:** current.

A node that is unsure of some stamps refuses their 404s and digests. That is right, and costs little. But in two ways it made *all* nodes refuse, until those stamps expired.
Now a node keeps only what was shown to it, and passes a word on only while it has no sure outbound peer. After a heal, 0 of 14 other nodes refuse, where 14 did.
The audit's `tumult` failed three runs of four, and now all nodes settle in each of 16.

## How it showed

- **After a heal.** Among 30 real nodes, one newcomer had [unproven stamps](../bugs/closed/T33-unproven-for-a-lifetime.md). Two minutes later a cut healed, and all 30 refused every whole digest until the second in which those stamps expired.
- **After many faults at once** ([H85](../bugs/closed/H85-all-refuse-after-many-faults.md)). Eight nodes were all linked and held the same, and none gave a 404.

The first guess was that these were one bug. They were three: with the first cured, `tumult` still failed four runs of four.
The other two were found by playing `tumult` in virtual time, where a run takes 4 s and each node's state can be printed, and by reading the `debts.txt` of failed runs.

## The three causes

| What spread | Why it never ended | Now | Gain by itself |
|---|---|---|---|
| A caveat | A node heeds caveats while no outbound peer is free of one, and passes them on. In a heal no peer is. Afterwards each had the caveat from the unsure node, and so kept the others from being sure | The word counts as coming from the *farthest* reason why an outbound peer is unsure. In a ring that distance grows, and after five links the word is dropped | After the heal, 14 of 14 refused, then 0. `tumult` did not change |
| A doubt | A node that a departed peer owed something told all its peers to wait, and they told theirs. An inbound peer's debt ends once an outbound peer is whole, and none could become so | After 30 s without a delivery the node holds nobody up, and only gives a caveat | Simulated `tumult`: 7 of 24 seeds failed, then 0 |
| A debt | A debtor that was back could not settle what lay in its own caveat, in case it could not read that. But a caveat gives no reason, and most are for stamps that are only unproven | A node says apart what it cannot read | Not measured apart on real nodes. In one failed run, three nodes had the kind of debt that no payments can meet, two of them from a live listener that had a caveat |

The first change also made two things needless: remembering that a caveat had been overruled, and working out for each peer all words but its own.

## Options

| Option | Result |
|---|---|
| Delete inherited caveats and Unfed, and compare with every peer for each digest. An earlier trial | Cured the heal. Overhead rose to 114 B, where 64 are allowed, and one story got a wrong digest |
| Delete only inherited caveats, and ask peers whether they are sure. An earlier trial | Cured the heal, at 26 B. Two wrong answers: seed 1711695, and `a_diallers_burst_is_denied_only_while_it_could_be_on_its_way` |
| Heed a direct peer's caveat, and pass nothing on. The commit "Try passing no caveat on at all" | Both of those pass. But `what_is_unproven_is_not_denied_by_the_nodes_for_which_that_one_vouches` fails, by a 404 and by a digest |
| **Pass it on, by the farthest reason** | All stories pass but one, whose layout is the cure itself |

A forwarded question could make up for the third option in a 404 or a digest. It cannot in `partial`, which the status and heartbeats give without asking anybody, nor at a peer of `c1710f9c`, which never asks.
So the word is still told. It is not stored: it is a function of what the node's peers say now, and of those that left within 10 s.

## What it costs

Nodes that dial each other now overrule one that is unsure, also if they all started together and it is the only one that met the holder. They always did if one of them was whole already.
That was chosen: most unproven stamps lack nothing, and one damaged folder must not stop a network. A peer that can *name* a payment still stops its denial.

In a network of layers, a word is dropped after five links of the longest way, where it was the shortest.

## Ready while behind

`/readyz` was 200 while one peer of three delivered a backlog ([W187](../bugs/open/W187-ready-though-behind.md)), or had yet to be covered after a pause ([W203](../bugs/closed/W203-short-pause-beside-a-capped-holder.md)).
Both now make it 503, from an allowance of 30 s that grows back at a twentieth. Only a backlog of about 100 a second takes none of that, since a liar can let one trickle for ever.

The first attempt also counted a node as unready while all its outbound peers were behind, or one had shown more and sent nothing. Eleven stories failed, and rightly.
The only holder of a pool went out of service because its peers were copying from it. So did a node that a ferry fed, and one whose peer had merely said so.

## Judging by asking

The stories and the oracle used to read a node's `Status`. An answer now takes a round trip, so they ask as a client does (`network/clients.rs`).
The earlier trials asked for three of the payments that a node lacked, and waited for the answers. That judged less, and moved each story's faults in time. Now:

- A client asks for *all* that the node lacks and would not refuse at once, and for a digest of each such slice.
- The story does not wait. It fails when a denial comes, at the latest as its network is dropped.
- A "yes" fetches the payment, which can hide a wrong digest. So the oracle plays a world once for each form. In most worlds no question gets past the first refusal, and one play is enough.
- A status asks nobody. Once digests did, nothing judged that any more, so the stories now take a status that is not `partial` for a denial too. Six are excused, by name, since only asking ever cured their denials.
  It at once showed a wrong status in `one_whose_peers_clocks_are_behind_waits_for_a_backlog_that_is_spreading`, which later changes ended. Neither was traced.

A seed cost 0.30 s of processor time just after that change.
