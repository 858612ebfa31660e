# The owner's commands, the sponsor and the wallets

- **The problem.** [Grants](grants.md) could be used only from Rust. The one sponsor was an example with no tokens. And a sponsor that uses a voucher twice voids its own grant, so any accident could end a bank's payments.
- **The choice.** The stock program has the commands and the service. A sponsor takes its time from two clocks, and halts at a payment of its grant that it has not made. Each client has a wallet.
- **The number.** Through 34 kills, 13 losses of power and 4 restores, and with clocks put back, 37,000 to 52,000 payments used no voucher twice. With a disk that lies about its syncs, 105,000 units were used twice.

## The commands

| Question | Choice | What lost |
|---|---|---|
| Which account does a grant get? | A free one at random | The lowest: after a lost or restored register it would be another sponsor's, and both would be void. At random, with 100 live grants forgotten, that is 1 in 650 |
| What is the register? | The signed lines themselves, checked at each use | A table of accounts. The signatures also catch a forgotten `--network` |
| How does a secret key look? | It has a label | The example's bare hex, which [passed for a public key](../bugs/closed/H646-secret-passes-for-public.md) |

## The guards

The book covers its own machine, given a clock. The service adds what only the network shows. Each guard was taken out in turn, and the cases `sponsor_accidents_void_no_grant` and `sponsor_clone_voids_no_grant` then failed:

| Guard | Without it |
|---|---|
| A run endorses by the earlier of its own clock and a node's, and the next opens by the later | 3,496 units used twice after a restore with one clock a second behind |
| It starts beyond the node's newest payment of its key | 413 units, with both clocks behind |
| A book that is older than that payment watches for 5 s first | A clone endorsed five payments, and the grant was void |
| It follows the feed, and halts at a payment that it has not made | The grant was void |

- **The plan was to compare the two clocks,** and then use its own. That needs a tight tolerance, and adds twice that to every start. With the earlier and the later, either clock being right is enough, and the tolerance can be 10 s.
- **Between readings the steady clock counts on.** Wallets stamp by the sponsor's time, so a step of hours would otherwise be saved as the book's bound.
- **A halted sponsor stays up.** If it ended, systemd would start it again, and two clones would take turns.
- **The machine's identity is its ID and its host's name,** and not the firmware's UUID as planned. Only root can read that, so `init` and the service would disagree. `--machine-id-file` takes any other.
- **The whole feed is read,** at 53 B for each transaction, since the API has no filter by account. At 250,000 a second that is 13 MB/s, and a filter would be worth having.

**A wrong guess:** that the case of accidents could fail. Its first form put the clocks back by up to 3 s, beyond the run before, and passed with a disk that lied. [It now lands within that run](../changed-tests.md#with-the-stock-sponsor).

`clients/tests/wallets_through_faults.py` has 24 callers pay in chains while three nodes and a sponsor are killed in turn, and another sponsor is revoked.
In three runs of about 10,000 payments no call failed or took over 1.1 s, no sponsor halted, and only the revoked grant was void.

## Requests

- **A payer signs the request, and not each draft again.** The example signed each draft for its sponsor. One signature for a batch does the same, and a gateway with a token needs none.
- **Limits are kept for each customer and payer together,** so a gateway that overhears a draft cannot use up what its payer has elsewhere. A payment counts for each KiB, since the budget is in bytes.
- **`later` spreads a burst.** The book names the first slice with room, so 100 drafts at 4 a slice would meet there 25 times. The desk advises each a place, and all get through at the second try.
  Advice reserves nothing and wraps after 2 s, or a payer could push it out for free.
- **A restart hardly shows.** A new run refuses the next 2 s of stamps, but wallets may stamp that far ahead.

## Speed

`benchmarks/sponsor/run.py`, with payments of 400 B, the sponsor on one core and the client on another, on a busy Intel Xeon. These are payments a second. Rust's have three runs of each build in turn, and the others one.

| Client | Calls | At first | With merged requests | And with [lanes](signatures.md) |
|---|---|---|---|---|
| Rust | One at a time, signed | 2,100 to 2,400 | 1,500 to 2,500 | 2,800 to 3,900 |
| | The same with a token | 3,200 to 4,000 | 2,600 to 4,600 | 4,300 to 5,600 |
| | 64 callers, signed | 4,000 to 4,500 | 7,900 to 11,300 | 9,200 to 10,300 |
| | Four batches of 1,000 | 14,400 to 17,000 | 15,700 to 21,500 | 20,100 to 23,000 |
| Python | One at a time, signed | 690 | 700 | 970 |
| | 64 callers, signed | 1,500 | 4,200 | 5,100 |
| | Four batches of 1,000 | 10,500 | 11,600 | 14,200 |
| TypeScript | One at a time, signed | 280 | 310 | 380 |
| | 64 callers, signed | **340** | 1,600 | 2,200 |
| | Four batches of 1,000 | 3,700 | 4,000 | 6,400 |
| `tidewire pay` | One process for each | 130 | | 210 |

The machine was quieter for the last column of the packages and the command, so only part of that gain is the lanes'.

- **The worst gap was concurrent callers,** as a gateway has them: a request cost TypeScript 3 ms and Python 0.8. Calls that find four requests under way now share the next. The sponsor's cost for those fell from 220 to 230 µs to 59 to 65.
- The lanes take its cost for a single signed request from 236 to 281 µs to 142 to 168, and in batches from 46 to 60 to 43 to 49. Signing alone is 20 of that, on an idle core.
- TypeScript spent 49 µs on reading each tail's hex, and now spends 3. Signing through `node:crypto` took 94 µs against WebCrypto's 101, so that was left.
- A lone TypeScript caller still spends 2 to 3 ms in each call, in a run of 3 s that includes its start. That was not traced.
