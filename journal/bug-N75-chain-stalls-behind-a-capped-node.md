# N75: a long chain under one stamp stalls behind a capped node

- **State:** open. `4adbed13` does the same.
- **Found by:** The random worlds on real nodes, on seed 960202.
- **How it showed:** Five nodes stood in a line, without discovery. One end accepted a chain of 20,000 under one stamp. The middle one, with `--max-upload` of 100 kB/s, accepted as many small payments under another, and wide families. After some pauses, the two beyond it lacked 20,000, and gained nothing for 45 s, when the run ended. They were not ready, and denied nothing. Every run of seven.
- **Cause:** Not traced. It did not show without the cap, the chain, the small payments or the pause of the node before the capped one, nor with discovery, in one run each. Whether it ever ends is not known.
- **Tried:** Nothing. It was found after the last fixes of delivery.
- **Test:** None in this repository yet.
