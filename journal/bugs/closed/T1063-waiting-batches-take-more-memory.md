# T1063: a full house of waiting batches can take more memory than the runbook allows

- **State:** fixed. 0.2.1 had kept that limit.
- **Found by:** the check of 0.3.0 against the runbook's 256 MB and 22 kB for each client.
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
- **Fix:** A connection that submits, or is in a crowd, gives up hyper and its buffers between requests. A small submission never needs them, and the state of each exchange is freed at its end. See [what the API costs](../../decisions/api-cost.md).
- **Test:** The case `all_seats_stay_within_the_memory`, which had failed in about half its runs. Its kind `batches` now takes 391 MB of 650, and the largest of the others 603.
  Also `slow_readers_of_every_route_stay_within_the_memory`, whose kinds `children` and `missing parents` take 341 and 364 MB of 410, for up to 459. Each was run once, with a release build on three cores, and so with two helpers.
- **Cost:** About 3 µs for each request that is not plain, on such a connection.
