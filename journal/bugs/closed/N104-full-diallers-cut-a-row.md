# N104: five full listeners with full diallers cut a network in two

- **State:** fixed.
- **Found by:** Testing against the record of clients' requests.
- **How it showed:** None of 10 payments had crossed a row of five full listeners after 60 s, if each had three full diallers.
- **Cause:** Each carrier extended a circuit to its peers in turn, dead ends included. One opening in 1,024 got across.
- **Fix:** Carriers tell their full peers how far the nearest node with room is, leaving out the way back. Every other circuit of full length avoids dead ends. The others still reach them, since a full node may be the only holder of something. Payments cross in 3 to 5 s.
- **Test:** `rows::so_do_they_a_row_in_which_each_has_full_diallers`, and the case `full_listeners_with_diallers_cut_a_row`.
- **Not tried:** Backing up from a dead end would have each opening search a whole full network. Learning the way from the openings that arrive still takes exponential time.
- **Cost:** A Close with the label 0 now has a meaning, and so has a bit of the salt. Older nodes ignore both, so a row gains only as its nodes are upgraded. A full dead end is reached half as often. A ring of full nodes is not seen as a dead end.
