# N122: loops among full nodes undid the guidance of circuits

- **State:** fixed.
- **Found by:** Testing against the record of clients' requests.
- **How it showed:** None of 40 payments crossed five sites in a row, each of four full listeners that were linked with each other.
- **Cause:** In a loop every way seems to lead to room, if only back to the opener. So a [guided circuit](N104-full-diallers-cut-a-row.md) was a random walk, which ended where it met itself.
- **Fix:** If a full peer refuses a guided circuit, the carrier tries up to eight other ways. A carrier takes each opening once, so that is a search in depth. p99 is 3.3 s.
- **Test:** `rows::so_do_they_a_row_with_loops`, with five and eight sites, and the case `loops_of_full_nodes_cut_a_row`.
- **Not tried:** Following the least distance leads back to the opener in the first half of a row. Distances to named nodes would need a new message.
- **Cost:** One opening may visit many full nodes, one after another, for up to 20 s. The way that it finds need not be the shortest, and had at most 32 carriers. So [very long rows](N132-long-rows-of-full-loops.md) still failed.
