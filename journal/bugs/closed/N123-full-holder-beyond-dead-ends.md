# N123: a full holder beyond a row with dead ends was never reached

- **State:** fixed.
- **Found by:** Testing against the record of clients' requests.
- **How it showed:** A node accepted ten payments and filled up. They had not crossed seven full listeners, with three full diallers each, after 90 s.
- **Cause:** Circuits were guided only towards room. Each carrier gave every dead end the same turns, so one opening in 16,384 got to the end.
- **Fix:** Carriers tell how many full nodes a dead end has. Where no way has room, guided circuits take each in proportion. The payments came after 9 s in the story, and 24 s on real nodes. The case takes 1 s, probably since it restarts the holder. [Loops](N132-long-rows-of-full-loops.md) defeated it.
- **Test:** `rows::a_full_holder_is_found_beyond_a_row_in_which_each_has_full_diallers`, and the case `full_holder_beyond_dead_ends_is_never_reached`.
- **Not tried:** Learning the sizes from the openings that come back would take about a hundred of those here.
- **Cost:** Distances over 32 now have a meaning, which older nodes ignore. The wait still grows with the number of full nodes, by up to 2 s for each. A liar can take most guided turns, but none of the others.
