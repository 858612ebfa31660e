# Where a validity rule goes

**Status:** current, but for [its queues](customers.md), and [its threads and chunks](signatures-in-a-heal.md).

- **The problem.** Kestrel must refuse what is not a signed payment, before it is held or passed on. A signature costs several times what relaying does, and a catch-up brings tens of thousands a second.
- **The choice.** The rule runs on its own threads, between the link and the protocol, to which a slow rule is just a slow network.
- **The number.** A check takes 25 to 53 µs, so one batch would have stopped the relay's thread for 5 ms. With three threads, a node catches up at 21,000 to 30,000 tx/s.

[docs/validator.md](../../docs/validator.md) has the result.

## Three places

Only the last was built. The others were reasoned about, from the costs below.

- **In the protocol, at admission.** It is the simplest, and would run in the simulator. But one batch of 150 payments
  would stop the relay's only thread for 5 ms, and a catch-up would take all of it.
- **As a state of the protocol**: an output that asks for a check, and an input with the verdict. Then a transaction can
  be neither on its way nor held, which downloads, orphans and the repair would all have to know, with a queue to bound.
- **Before the protocol**, in the task that read it. The link waits for the verdict, so messages keep their order, TCP is
  the queue, and to the protocol a slow rule is a slow network, which it already handles. It learns one new
  input, `Refused`. The price: a link's probes wait behind its bodies, and a duplicate is checked before it is known to be
  one. Single submissions are not gathered into batches either, which would save at most half of their cost.

## What follows from it

**One bad signature fails a whole batch.** Halving the batch to find it would pay only if batches were much cheaper
than single checks, and they are at most twice as cheap. So the node checks that chunk one by one, which makes the worst
case about 1.7 times the cost of never batching. For a peer it stops at the first refusal, since the link is lost anyway.

**A repair would fetch the same invalid transaction for ever**, since the peer's digest never matches. A list of refused
IDs does not help: digests cover what is held, so the mismatch stays, and the list would have to be bounded. Instead
two pools that follow different rules never meet, because the rule's name is part of the network's. A peer that lies about
it loses its link as any violator does. In the story `an_invalid_parent_takes_its_children...`, where the liar is the
node's only peer, that happens 6 times in ten minutes. One that dials in can come back at once under a new key, and
costs a handshake and one message's checks each time.

**Batch and single checks must agree**, or a payer could split the network with one crafted signature: a node that
passed it in a batch would be dropped by one that checked it alone. Under ZIP 215 they do, so the example uses
`ed25519-zebra`, and tests all 64 pairs of small-order points and the unusual encodings. Its version 5 made Cargo take
`snow` back three releases. An example should not age the node's encryption, so it is version 4.

## What it costs

These are for the first example, which had one signature. [The present one](spam.md) has two.
All on an AMD EPYC with a load of 50 or more on 32 cores, at idle priority, so read them as upper bounds.

`cargo bench -p tidewire-payments`, in µs for each payment of 400 bytes, each from another payer:

| In a batch of | 1 | 2 | 4 | 16 | 32 | 64 | 128 | 256 | 1,024 |
|---|---|---|---|---|---|---|---|---|---|
| Fastest | 50 | 42 | 33 | 25 | 30 | 32 | 26 | 23 | 21 |
| Median | 53 | 45 | 36 | 30 | 32 | 36 | 27 | 28 | 25 |

We had planned on 15 µs, and did not see it. Most of the gain is there by 16, so chunks are 64: a message is then work for
three threads, and no link waits long for its turn.

Real `payments-node` processes, built for release. One was given 60,000 of `payments-wallet sample` at 1,500 tx/s, in
batches of 15, with one peer. Then new nodes caught up from it, three times each. CPU is from `/proc/PID/task/*/schedstat`.

| | In the validator, µs each | In the rest | tx/s | Slowest `/v1/status` |
|---|---|---|---|---|
| Submitted | 51 | 71 | | |
| Relayed | 39 | 14 | | |
| Catching up, 1 thread | 34 | 8 to 10 | 9,000 to 19,000 | 59 ms |
| Catching up, 3 threads | 36 to 37 | 7 | 21,000 to 30,000 | 35 ms |

The rates say more about the machine than about the node: the development build, two minutes earlier, reached 23,000
with one thread and 53,000 with three. Not measured: 100,000 tx/s, and a network whose live traffic outruns its
validators. A test holds the rule still, and shows that clients get `busy`, the API answers, and relay resumes.
