# What a payment costs its client

**Status:** current.

**Problem.** The fixes after 0.3.0 had made the Python package 15% dearer, and no kept script timed any client. `benchmarks/clients/compare.py` now does, through the commands and each package's public calls.

All figures are from a shared Xeon at 2.8 GHz, whose speed changed by up to a half within minutes. So compare only within a row, where the versions took turns.
Two linked nodes had one core and a RAM disk, and the client another. Payments are 400 B.

## Before and after

Processor time in µs for each payment, with that of any process that the client starts. Three runs each.

| Client | Job | 0.3.0 | `508482ee` |
|---|---|---|---|
| Python | 100,000 by `submit` | 138, 153, 151 | 42, 47, 46 |
| | A chain of 100,000 | 177, 183, 203 | 64, 70, 84 |
| | 25,000 through `as_completed` | 186, 182, 204 | 79, 87, 82 |
| | Following 100,000 | 33, 32, 33 | 21, 21, 21 |
| | 500, each waited for | 1,193, 1,547, 1,523 | 1,276, 1,389, 1,139 |
| | `Wallet.pay` on 64 threads | 832, 769, 785 | 656, 668, 653 |
| TypeScript | 100,000 by `submit` | 102, 98, 101 | 52, 53, 53 |
| | A chain of 100,000 | 108, 115, 116 | 56, 63, 62 |
| | Following 100,000 | 58, 60, 57 | 37, 33, 35 |
| | 500, each waited for | 6,401, 6,944, 6,731 | 3,318, 3,184, 3,217 |
| | `Wallet.pay`, 64 at once | 967, 1,079, 962 | 1,004, 976, 845 |
| Commands | `submit` of 100,000 lines | 13.7, 13.3, 13.9 | 10.5, 10.0, 10.9 |
| | `submit --whole` of a chain | 14.1, 12.4, 12.8 | 9.5, 9.4, 8.8 |
| | `watch --format hex` | 4.6, 4.8, 4.2 | 2.6, 2.3, 3.1 |
| | `watch --json` | 7.2, 5.5, 4.6 | 4.3, 4.1, 3.8 |
| | `get` of 10,000 | 102, 114, 100 | 49, 39, 30 |

**Nothing was gained** in lookups, in a wallet that pays one at a time, or in a program that makes one payment. That takes 6 to 9 ms with a command, 0.14 s with Python and 0.5 s with Node.js, nearly all of it to start.
With a wallet, that one payment took 5 to 10% longer in both packages, which was not traced.
A million payments, in one run each, took 9.9 µs by `submit`, 74 in Python and 49 in TypeScript, and 4.4, 19 and 23 to follow.

`get` of 600 IDs from a node 50 ms away took 31 to 32 s, and now takes 1.4. Under `reads-per-second = 100` it takes 6.2 to 6.6 s, where it took 6.4 to 6.8.

## What was changed

| | µs for each of 60,000, in Python | In TypeScript |
|---|---|---|
| `d505188a` | 195, 194, 196 | 111, 108, 102 |
| All changes but the sentinel's | 85, 83, 84 | 85, 68, 84 |
| All | 63, 60, 60 | 66, 46, 59 |

- **The sentinel reads a file, and only after the program's death.** Each payment used to write two lines to its pipe, and each woke `awk`. Python keeps the file mapped, and so makes no system call. Node.js cannot, and writes twice to `/dev/shm`.
  *Not built:* to name only what has been sent, once for each batch. A payment that was submitted and never sent must be named too ([N111](../bugs/closed/N111-packages-name-nothing-at-a-signal.md)).
- **Python makes fewer objects and takes fewer locks.** A submission has [no lock](../bugs/closed/H125-python-signal-handler-hangs.md). A transaction is built once, and not twice. What only a failure needs is made at the failure. The thread for callbacks is woken only if there is one.
- **TypeScript** makes one array for a transaction, and no promise where it need not wait. Its follower leaves base64 to Node.js.
- **`get` asks for up to 32 IDs at once,** and the group doubles while all are found within a second. The first design, `508482ee`, kept a window of requests under way, and so [was in its own way](../bugs/closed/W1785-get-is-in-its-own-way.md). It took 1.2 to 1.3 s from afar.
- **`submit` and `watch`** use mimalloc, since one thread frees what another has allocated. SipHash, the hex and base64 codecs and the building of JSON values gave way to quicker ones.
  These were not measured apart. In `submit`'s profile glibc's heap had 19%, SipHash and its tables 14%, and hex 5%.

**A wrong guess** was that the sentinel's system calls were most of Python's cost. They were a sixth of the gain.

## What bounds it

A payment needs one SHA-256, about 0.5 µs, and in the packages the parsing of its answer, 1 to 2 µs. All three clients are far above that, and their profiles are now flat.

- **Python** spends its time in the interpreter, over some forty calls for each payment. No line has over 5%, but for base64 in the follower.
- **TypeScript** spends a fifth in the collector, since each transaction has a buffer of its own and is kept for resending.
- **`submit`** has at most 2,000 payloads under way, since a later run would wrap those anew. From afar, that is its rate for each round trip. `--whole` has 8,000.
- **A wallet's single payment** takes a request to the sponsor, and `urllib` and `fetch` need a millisecond or more for one.
- **The followers read JSON.** The binary form would spare them the base64, but gives nothing until a whole run has come, which a thin line would feel. It was not tried.
