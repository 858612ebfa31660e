# T6: a cut of over five minutes took over 30 s to heal

- **State:** fixed.
- **How it showed:** A node with one peer was cut off for ten minutes, 300 times. The slowest payment crossed over 30 s after the heal.
- **Cause:** A peer that had been lost for five minutes was dialled only every 10 to 30 s.
- **Fix:** It is dialled every 5 to 15 s.
- **Test:** `a_cut_of_ten_minutes_heals_in_thirty_seconds`.
- **Cost:** Nearly twice the dials to peers that are gone.
- **Attacked:** Held. After cuts of five minutes to 30 hours, with a seed, a pin or only the address book, the slowest heal took 17.2 s.
