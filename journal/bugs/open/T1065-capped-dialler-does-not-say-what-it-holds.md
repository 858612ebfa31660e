# T1065: a capped dialler's peers refuse digests long after its load has ended

- **Kind:** `not_ready` without need
- **Summary:** If a node with `--max-upload` is offered more than that while a node further along is wiped, their peers can refuse digests for over 45 s after all have the same. It is not known whether that ends.
- **State:** open. 0.2.1 has it too. No answer is wrong.
- **How it showed:** World 4300399 of the random search on real nodes is a row of four, whose first only dials and has 100 kB/s. It failed in four runs of four, and in two of two on each of 0.2.1, `7fa8e656` and `483dbc6d`. Without its three faults it passed twice.
- **Cause:** Not traced. The capped node is whole. Its listener says that it "does not say what it holds", and the two beyond say that all their outbound peers are behind.
- **Test:** None in this repository.
