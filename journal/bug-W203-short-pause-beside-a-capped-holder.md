# W203: after a short pause, a node denies what a capped peer has just accepted

- **State:** open. `4adbed13` does the same.
- **Found by:** The random worlds on real nodes, on seed 960474.
- **How it showed:** Six listeners with pins stood in a line. One, with `--max-upload` of 100 kB/s, began to accept payments of 64 kB with scattered stamps just as another, which dialled it, was paused for 0.7 s. That one then gave 404s and digests without them for up to 3 s, and was ready for up to 8 s. Six runs of eight.
- **Cause:** Not traced. It did not show without the cap, the pause or the large payments, in one run each.
- **Tried:** Nothing. It was found after the last fixes of readiness.
- **Test:** None in this repository yet.
