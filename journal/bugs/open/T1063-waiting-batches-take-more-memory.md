# T1063: a full house of waiting batches can take more memory than the runbook allows

- **Kind:** Stops, warnings and costs
- **Summary:** With every seat taken by a batch that waits for a paused peer, a node can take 2% more than the runbook's 256 MB and 22 kB for each client.
- **State:** open. 0.2.1 kept that limit.
- **How it showed:** Where 650 MB are allowed, four runs took 632, 645, 661 and 665. Three of 0.2.1, beside three of those, took 577 to 600. The other 22 kinds of request took 620 at most.
- **Cause:** Not traced. The record of what no peer has confirmed is new, and so is the larger room for submissions.
- **Test:** The case `all_seats_stay_within_the_memory` is expected to fail, and does so in about half its runs. With `batches` as its argument it takes 40 s.
