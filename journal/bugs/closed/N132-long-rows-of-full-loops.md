# N132: long rows of full nodes with loops cut their ends off

- **State:** fixed. It is what [N122](N122-loops-of-full-nodes-cut-a-row.md) and [N123](N123-full-holder-beyond-dead-ends.md) left, and is older than their fixes.
- **Found by:** The attack on those fixes.
- **How it showed:** None of 40 payments crossed 16 triangles of full listeners in 70 s, nor 15 in one run of two. A holder that was itself full was reached after 46 s or not in 90, beyond five triangles. The far node answered 503.
- **Cause:** A guided circuit takes any way that leads to room, but had only the 32 hops that the shortest may need. And the sizes of dead ends count up to 255 round a loop, so nothing guided a circuit to a full holder.
- **Fix:** A guided circuit may have 255 hops. A full node whose peers are all full opens one of its own to the nearest node with room: after about 4 s, and then with pauses that double up to 512 s.
  It gives that just the hops that it needs, and carriers leave out the ways that need more. No message has changed.
- **Test:** `rows::so_do_they_the_longest_row_with_loops` and `rows::a_full_holder_finds_room_beyond_a_row_with_loops`, which both failed before. The cases `guided_circuits_spend_their_hops_in_loops` and `full_holder_beyond_loops_is_not_reached` passed, once each.
- **Failed attempts:** At first a node took a way of exactly 32 carriers for a dead end, so the farthest holder opened nothing.
- **Not built:** Leaving out long ways, with no more hops. Distances lead back to the opener in the first half of a row, so the hops would be spent there.
- **Cost:** Each such full node opens about seven circuits in its first ten minutes. Where all are full, none does. With thousands of full nodes for each that has room, those could displace its other circuits for a while, which was not measured.
  A way among loops can be several times as long as the shortest. Even that is [too slow for a heal](../open/T286-heal-across-the-longest-row.md) across the longest row.
