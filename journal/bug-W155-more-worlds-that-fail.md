# W155: the search with an oracle still found wrong answers behind very slow lines

- **State:** all the seeds that it first had are cured. Fresh ones show four more forms.
- **Found by:** [that search](../docs/simulator.md#the-search-with-an-oracle), on fresh seeds after [W125](bug-W125-worlds-that-still-fail.md).
- **How it showed:** In about one simulated world in 2,000, nearly always with payments of 60 kB on a line of 5 kB/s or behind a cap.
- **Cause, and fix:** Nine rules were broken.

  | Seeds | Cause | Now |
  |---|---|---|
  | 306972, 309021, 700878, 1701376 | A peer differed, and its next answer waited behind its own backlog. No count showed more, or others met it | Those stamps are [unresolved](bug-W40-backlog-among-shared-payments.md#a-range-whose-hash-differs) |
  | 600302 | A peer that left during a catch-up owed nothing of what it had shown in the flood's slices | It owes those counts too |
  | 1500031 | A range that had become the flood's while its answer was on the way was not entered at all | It is entered as the flood's |
  | 303976, 1700611 | A catch-up ceased to be unfed at its peer's word, since it ends with a last look. One that has timed out has none | That stays unfed until it has compared. A peer that has been written off is not waited for |
  | 711993 | Of the counts of the flood's slices only the first was kept, and others met it | The last is kept too |
  | 710523 | A catch-up that had lasted for minutes covered its peer anew only up to the stamps of its own start | When a peer that it was unfed by has been filled, it covers the present's too |
  | 1711695 | A peer took its caveat back as soon as it had the last of a backlog, which had yet to come to the node | It counts until the node has compared, for 10 s at most |
  | 303990 | The node went by the word of a full peer's source, which was stuck behind one message for 10 s | A source from which no whole message has come for 2 s is no way round |
  | 500955, 600012, 1501916, 1700266 | The timeout made a node ready in the middle of a backlog, since that came by way of another peer than its holder | While no peer vouches, such a delivery puts it off too |

  307489 and 309257 had been cured by other fixes.
- **Test:** Each is in `protocol: oracle/seeds.rs`, and failed before.
- **Cost:** While no peer vouches, late stamps that fall where an outbound peer withholds something put off the timeout, for as long as such stamps are accepted.

## Still open

About one fresh world in 2,500 still has a wrong answer, of one to three payments. Each of these was traced, and has a test that is expected to fail. No fix was tried.

| Seeds | What happens | What might cure it |
|---|---|---|
| 724396, 724724 | With no fault, clients keep giving one stamp, and a node that only dials lies between. One miss there is denied for over 10 s: later payments meet each count, and a slice that is in flight makes no claim | Keeping a claim of a slice that has been in flight for seconds, until a pull has ended |
| 724589 | A peer that leaves during a long catch-up has shown a stamp beyond those of that catch-up. Its debt ends before that | Letting such a debt reach the latest stamp that it has shown |
| 1721018 | A holder with large payments on a line of 5 kB/s only floods them for 30 s, and so loses the benefit of the doubt. It then keeps only the stamps from its first unmet count on unproven | Letting old stamps by the flood keep that benefit |
| 700444 | A link comes up in the up to 2 s between the end of a catch-up and being ready. The node is ready without what that peer holds | Beginning the catch-up again. But in a large network that starts together, links keep coming |
