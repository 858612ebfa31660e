# T224: chains under one stamp heal in a storm of duplicates

- **Kind:** Late payments
- **Summary:** If both sides of a partition make long chains under one stamp, the heal fetches them two or three times.
- **State:** open, and narrowed. The duplicates were 3.7 to 7.4 times the backlog. In four runs they are now 1.2, 0.9, 1.9 and 2.4 times, where the case allows 1.
- **Found by:** Testing of delivery.
- **How it showed:** Four nodes were parted for 60 s, while each side chained 1,500 tx/s under the same stamp. Each lacked 36 MB, and got 92 to 337 MB of duplicates.
- **Cause:** The slice was too large for the stream, so it was walked. [The replay](../../decisions/replay.md) now lists it, whatever its stamps, but walks remain for what that leaves. A walk names only a place, and the peer sends all from there, held or not. A trace of each pull showed three wastes:
  1. After the backlog had come, ten passing orphans made another peer send the whole slice again.
  2. Each of ten guesses at a place brought 8,192 bodies or more.
  3. Several peers walked at once, and a last step overshot by 32,768.
- **Fix, in part:** In the same order:
  1. While orphans are few, a walk that brings nothing new keeps its place and leaves the slice to the pages.
  2. A guess asks for 128, and in a stuffed slice goes 16 times as far back as the last.
  3. Other claims wait for a walk for 8 s, and a step has at most 8,192, or a sixteenth of the slice.
- **What is left:** Only read. Once a walk has gone back to the start, a peer of the node's own side sends that side's whole chain first.
- **Failed attempts:** Pausing only below 64 orphans: the flood keeps a few thousand there, and a node still got the slice twice. Limiting a guess only if its place was earlier than the last: the slice grows faster than the first steps go back.
  Going back only for orphans that the peer's own pulls have brought, and not the flood's (`466122d5`, removed): 1.4 and 1.6 times in two runs, which is no change. So the flood is not what sends walks back.
- **Not tried:** Walking by short IDs, which is exact but takes a new message.
- **Test:** `chains_under_one_stamp_cross_a_heal_without_a_storm_of_duplicates`, with a cut of 25 s. The case `chains_under_one_stamp_heal_in_many_copies` is expected to fail.
- **Cost:** A peer that walks a large slice slowly can hold up others' claims to it for 5 s more. Up to 4,096 orphans come by pages before a walk goes through everything.
