# T647: wiped nodes stay ready for seconds after their only source is back on a thin line

- **Kind:** Stops, warnings and costs
- **Summary:** Wiped nodes that have stopped waiting for their only source stay ready for 3 to 4 s after it returns on a thin line, where they took 1 to 2 s with debts. They deny nothing meanwhile.
- **State:** open.
- **How it showed:** Among four real nodes, the only holder of 11,000 payments came back on 60 kB/s. Its three peers stayed ready for 3.6 to 4.7 s, in two runs, against 0.8 to 2.2 s in one run with debts.
- **Cause:** Not traced. The guess was that lists of IDs hold up the first echo on each of its six links. `e8df32f6` sends the echo first, and one run then gave 3.2 to 4.1 s.
- **Test:** The case `ready_while_a_thin_source_returns` is expected to fail. Its three nodes stayed ready for 1.6, 4.1 and 3.4 s, and for 0.2 s at most on fast lines. A story with one line of 60 kB/s did not show it.
