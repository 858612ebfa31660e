# Submitting one batch at a time

**Status:** current.

**Problem.** `submit` had 64 requests under way, one for each line. That caused three bugs. A node waits 8 s for a missing parent, so
hopeless lines filled the 64 places ([N68](../bugs/closed/N68-bad-line-costs-those-behind-it.md)). Behind a load balancer the links of a chain went to
different nodes ([N74](../bugs/closed/N74-chain-behind-a-balancer.md)). On a thin line the uploads starved each other ([T101](../bugs/closed/T101-own-uploads-starve-one.md)).
Two lanes, stragglers and a queue had been added for the first, and still left it open.

**Choice.** One request at a time, which is a batch, and with `--whole` the node is told not to wait for parents. All three cases pass, and the lanes are deleted.

## How it works

- What the nodes cannot take for now stays at the head of the queue, and holds back the input. The client rests only after a round that settles nothing.
- What they turn down for its own stamp or parents is set aside, and goes round again, after 0.1 to 2 s, in turns with new lines.
- A batch is sized to take 2 s, from 32 to 512 KiB.
- Payloads, whole transactions, `--until-relayed` and the single calls of `Network` all use one round of the nodes (`Network::offer`).
- A node of `c1710f9c` refuses `wait_for_parents` with `invalid`, which would otherwise read as a verdict on every line. It is then asked without, for a minute. There a batch with a hopeless line still waits 8 s.

Speed was not the aim, but came with it. Payloads of 390 B went to two nodes of `c1710f9c`, with everything on two cores and in memory. These are medians of three runs, in lines a second:

| `submit -f lines` | 64 requests | One batch |
|---|---|---|
| 100,000 lines | 13,600 | 99,000 |
| 2,000 lines, `--until-relayed` | 250 | 2,000 |

With 50 chains at 5,000 lines a second, and the first of three nodes killed, all 30,000 lines reached both survivors: in 6 s with new nodes, and in 10 s with those of `c1710f9c`.
The earlier client passed its one run of that too, so it shows only that nothing broke.

## What was tried

| Option | Result |
|---|---|
| A trial that batched only `--whole`, and kept 64 requests for payloads and for receipts | It passed the three cases, and this design is built on it. It left two ways to submit, and T101's cause in one of them. It also halved a batch that took over 0.5 s, which on a line with that round trip means 8 KiB a batch |
| Batches that grow again at once after a slow one | **A wrong guess.** At 256 kbit/s T101's case got 100 IDs of 200 in 175 s, and H56's took 172 s where 64 requests took 35. `ss` showed why. A token bucket lets the first bytes pass at gigabits, so TCP makes packets of 64 KB, which a queue of 64 kB drops even when empty. One segment then leaves every 0.5 s. So a batch of 240 kB was many times slower than four of 60 |
| After a slow batch, no growth for ten times as long as it took | Chosen. H56's case passes in 44 s, where its line needs 34. T101's took 78 to 100 s in five runs, where its line needs 70 and its stamps last 120. With the same pause after a batch that times out, six runs took 79 to 87 s |
| A line that is set aside never gives up while its parent is set aside too | Written, and removed before it ran. Patience begins in the order of the input, so a parent gives up first anyway. A hopeless chain in reverse order would have ended one line a round |

## Chains

A node that dies takes with it what it has not relayed, and another can name only the parents of what it is sent ([N90](../bugs/closed/N90-chain-dies-with-its-node.md)).

| Option | Verdict |
|---|---|
| Obey `missing_parents` link by link | 8 s a link, so 15 links at most before the stamps are too old |
| The same with `wait_for_parents=false` | Not built. It still takes a round trip for each link, and a node of `c1710f9c` refuses it |
| Send the chain with every payment | The bytes grow with the square of its length. Only `wallet.html` does so, where a person clicks for each |
| Keep what was accepted, and on `missing_parents` send all ancestors | Chosen. It costs one wait of 8 s, or none in a batch of `--whole`. The nearest 512 KiB of ancestors go first, and four times as much each time that the node lacks an older one |
| The same, but trying first the last batch of all ancestors in depth-first order | **A wrong guess**, in *Submit one batch at a time, and send a lost chain again at once*. With 50 chains that batch was the end of one chain, so each try mended one. New nodes answer at once, which hid it. At nodes of `c1710f9c` each try took 8 s, and 4,242 of the first 15,058 lines were given up |

Separate runs of `submit` share a chain only through `--outbox`. That is not on by default: the command would then write every payment
that passes through it to the user's home, a file for each. `wallet.py` sends one payment a run, and always keeps it.
