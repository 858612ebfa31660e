# Refusing peers of 0.1.0

**Status:** current.

**The problem.** Thirteen feature bits had been added since 0.1.0, each to fix a bug, and each with a fallback for a peer that lacked it. A fallback has to guess what the message would have said.
So N16, N42, T89 and W202 stayed open, with parts of N45, W35 and W185, and the guesses had bugs of their own ([N36](../bugs/closed/N36-older-peers-keep-a-taker-busy.md), [T84](../bugs/closed/T84-old-seed-passes-for-full.md)).
Each of those bugs' files says that what was left needed an old peer.

**The choice.** A greeting without the required bits is refused, and the fallbacks are deleted. Folders of 0.1.0 still open.

## What went

| Fallback | It stood in for | Bugs |
|---|---|---|
| Splits in place of surveys, and crossings of their own for old givers | Survey | T89, N36, part of W35 |
| Guessing from empty echoes that a peer is full | Row | T84, part of W35 |
| Stops that a full node drew for an asker | Extend with a stop | N42 |
| Up to 96 MiB more for orphans | Serving what has just expired | N16 |
| A wait of 33 s for diallers, and touching their list with each save of the address book | Pseudonym, and the list itself | W196, W202 |
| A doubt that was never told, a listener without a name, Uptime | Doubt, Caveat, Folder | Part of W185 |

Together with [the all-clear](a-stop-claims-nothing.md), the commit "Refuse peers of 0.1.0, and let a stop claim nothing" removed 898 lines from `crates/*/src` and added 206.
I did not measure the two apart.

## Options

| Option | Why not |
|---|---|
| A new version number | 0.1.0 would log the reason itself. But `c1710f9c` speaks only version 4, so this release has to offer 4, and 0.1.0 would take that |
| Refuse by bit 8,192 alone | It was the plan, since that bit came last but for the ferry's. Requiring every bit whose fallback has gone is the same test for both releases, and does not rest on the order of history |
| Require the ferry too | Then no later release could drop it and still link. It stays optional, and a peer without it is neither giver nor taker |
| Answer a refused dialler with a Hello, as for other mismatches | 0.1.0 finds nothing wrong with our Hello, so it would take it for a welcome. It gets no answer, and only our log says why |

Only one message type went, Uptime, and two steps of Handover. The others that looked dead belong to the ferry and to readiness, which `c1710f9c` still needs.
Doubt in particular must be sent: that build does not wait for a peer that never says it.

## What I got wrong

- The cases' fake peer greeted with the push bit alone, as 0.1.0 does. Nineteen cases were refused at the door for two minutes after the first commit. I had searched for the old program's name, and not for its greeting.
- Bit 4,096 had two meanings: "I send Keeping", and, to a stopping node, "I read my pool before I promise". Retiring it for the second would have lost the first.
  So Keeping is now sent on every link, and a peer counts as keeping until it says otherwise. `c1710f9c` heeds the message whatever the bits, but sends none, so it always counts as keeping. That is the safe side.

## The upgrade, on real nodes

The audit's `upgrade` starts six nodes of `c1710f9c` at 350 tx/s, on two cores, and upgrades them one by one: by clean stops, kills and losses of power, through a partition, with one wipe and one going back.
Each node is asked all along for what it must not deny, and each release stops once with payments that only it holds, beside one peer of the other.

| Run | On | Result |
|---|---|---|
| 1 | `0388a62f` | Only the trial's own import failed, since I had given it a flag that does not exist. The machine's disk also filled up during the run, and no OK was lost to that |
| 2 | The same, with the trial mended | No promise broken |
| 3 | `0a3f7f3b`, with the pool's format 2 and the new rules of time | No promise broken. No OK was lost, and none of 6,634 lookups was denied wrongly |
| 4 | `9cf78edf`, with the fixes of delivery | No promise broken |
| 5 | `6e014b79`, with digests that compare first | No promise broken. No OK was lost, and none of 6,710 lookups was denied wrongly |

A full node carried 100 payments each way in all four mixed arrangements (`full_node_carries_between_releases`, until [circuits](circuits.md) replaced the ferry).
Three nodes of 0.1.0 with 9,000 payments were stopped together and started as this release, once. They became ready, with equal digests of all 9,000.
A real node of 0.1.0 was refused in both directions. Its own log says only that it has no peer.
