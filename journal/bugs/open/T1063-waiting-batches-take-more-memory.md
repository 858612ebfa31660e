# T1063: a full house of waiting batches can take more memory than the runbook allows

- **Kind:** Stops, warnings and costs
- **Summary:** With every seat taken by a batch that waits for a paused peer, a node can take up to 8% more than the runbook's 256 MB and 22 kB for each client.
- **State:** open. 0.2.1 kept that limit.
- **How it showed:** Where 650 MB are allowed, four runs took 632, 645, 661 and 665. Three of 0.2.1, beside three of those, took 577 to 600. The other 22 kinds of request took 620 at most.
  With [the budget for clients](../../decisions/memory-for-clients.md), builds that are not for release took 650 and 688 MB on four cores, and 568 on one.
- **Cause:** It is not what is buffered for clients, which stays within its budget. A count of the live blocks at the peak gave:

  | What | MB |
  |---|---|
  | Hyper's two buffers of 8 KiB for each connection. About half of each is resident, or all in huge pages | 280 |
  | The rest of the connections | 130 |
  | 8,192 submissions under way | 55 |
  | The 420,000 to 550,000 payments that the node admits within seconds. Its peer takes as much | 90 to 110 |

  The API's helpers add 40 to 60 MB, since they have a heap of their own, and cannot use what the first thread has freed.
- **Tried,** in `5f2e92f6`: no huge pages while over 4,096 clients are connected gave 657 to 699 MB. With hyper's buffers from mimalloc as well, it was 653 to 694. The guess that those buffers straddle pages was wrong: neighbours share one.
  With all of the first thread's memory from mimalloc, which asks for huge pages, it was 798 and 822. The state of a submission has since been made smaller, which was not measured.
- **Left to try:** Drop hyper's buffers while a connection is idle. That would free about 120 MB here.
- **Test:** The case `all_seats_stay_within_the_memory` is expected to fail, and does so in about half its runs. With `batches` as its argument it takes 40 s.
  So is `slow_readers_of_every_route_stay_within_the_memory`: its kinds `children` and `missing parents` took up to 459 MB of 410 with helpers, and 337 without. The second has since been made to borrow for its answers, and was not run again.
