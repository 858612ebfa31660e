# One verdict from many machines

**Status:** current.

- **The problem.** Every accepted transaction must be checked on every node. On 10,000 nodes at 7,000 tx/s that is 70 million admissions a second, on machines that have no coordinator and need their cores for nodes.
- **The choice.** Every machine can make all the run's transactions from one random seed, so each is known by its index. A machine records only the few that each of its nodes lacks, and the records are merged and judged afterwards.
- **The number.** A machine's result is 11 to 76 kB, and 250 of the largest merge in 8.4 s and 420 MB.

## What is owed

Equal digests show only that nodes agree. They would also agree if all had lost the same transaction, so the digests must
be held against the OKs, which are spread over all machines. These options were only reasoned about:

- *Ship the accepted IDs.* 40 B each: the busiest machine's would be megabytes.
- *Sum hashes of accepted IDs, and compare with sums over a node's list.* Small, but a transaction that was never answered
  may spread all the same. One of those spoils the sum, and a spoilt sum does not say what is missing.
- *Give each machine a load of its own.* Then no child has its parent on another machine, and the simulator's load differs.
- **Let every machine make the whole load from the seed.** Chosen. A transaction is then a small number, an OK is a sign in
  a string that packs to nearly nothing, and what a node holds is the short list of what it lacks.

That seems wasteful, since a machine of 250 throws away nearly all that it makes. But the merge of a 10,000-node
scenario, which makes and records 175,000 transactions, took 0.44 s of CPU in all: under 2% of a core while the load runs.

The merge feeds the records to the ordinary checker, so backlog, fresh and ordinary arrivals are told apart by the same
code. A machine cannot do that itself, as it does not know when a transaction was accepted elsewhere. It gives the last
arrival among each group of its nodes that the faults treat alike, which is usually one group.

## Where the proxy goes

This is now `--emulate`. The usual way has [no proxy](fleet-real-network.md).

A cap belongs to a node, and a link has two. To enforce both exactly, a link would pass through a proxy at each end, and
the proxy is a large part of the harness. So it passes only the dialler's, and a listener's cap, which is the loose one,
is checked afterwards in place of being enforced across machines. The kernel's own shaping would need no proxy, but needs
root. Neither alternative was built.

That choice cost the check of durability. On one machine a restarted node is kept from its peers until it has been asked
what it has. Here its peers come in through other machines' proxies, and could hand back what it lost before anyone looks.
The log gives it away, though: what was fetched again was admitted after the restart. A test moves a crashed machine's
folders aside, lets the peers refill them, and expects `durable` to be broken.

## Overhead without a full stream

Overhead is 7 B in 407, so the bytes admitted must be known to a part in a thousand, and a sample cannot give that. They
are known exactly before the load and after the digests. So overhead is taken over the whole run. Two pairs of runs, each
pair at the same time on one machine, show what that does
(`scenarios/fleet-peak.toml --nodes 12 --rate 1500 --outbound 3 --seed 5 --set fault=[] --set load.submitters=0.1`):

| | `testnet` | `fleet`, one host |
|---|---|---|
| Overhead, B | 7.03, 6.94 | 7.26, 7.17 |
| Last node at p99, ms | 510, 632 | 501, 816 (machine overloaded) |
| The harness, cores | 0.22, 0.23 | 0.23, 0.23 |

I expected the fleet's harness to be the cheaper even here, and it is not. With 12 nodes at this rate one transaction in 12
is timed, body and all, and the one machine has all the clients. At 7,000 tx/s it is one in 56 or fewer, and a machine of 250
has a small part of the clients. What it saves there was not measured.

## Mistakes

- A pool too unlike the load to be listed briefly was first a plain failure. One machine run alone out of 500 showed that up: its
  nodes had all that was accepted, and lacked 160,000 that nobody had sent. It is now no pass and no failure.
- The figure for headers vanished from any run with an outage, because it was worked out from the overhead.
- The partition's scenario first stopped the load 18 s into the heal, which would have flattered it. The drain was 12 s,
  too near the 7 to 9 s that [the slowest transaction](short-ids.md#widths) takes. Both were changed before any run on
  separate machines.
- Fourteen nodes that were still catching up were accused of lying, since a digest is no snapshot. Now one is a liar only if it has gained nothing since.
- `healed` went by stamps, so clients could not have wrong clocks. It now goes by where each log ended.
- A heal fills a listener's cap, so checking that afterwards voids the runs that matter. With a second proxy (`--gates`), the busiest listener used 101.4% of it by its own counters.
- Four pools in a result were too few after an outage, so each is now a difference from the one before.
- The load began 8 s after the start, and 10,000 simulated nodes took up to 7.5 s to link. It now waits 12.
- Three slow machines were still in one run when the rest began the next, and poured its transactions in. Each run now has a network name of its own. Without it, a test breaks `bodies` 460 times.

## The first trials of the tools

These ran on one busy machine as four hosts, mostly with 24 nodes at 1,000 tx/s. They say nothing about speed, and the limit on overhead is meant for 7,000 tx/s.

| Hosts | Scenario | Outcome | Figures |
|---|---|---|---|
| Playbook, loopback | `fleet-peak`, 6 links | fail: `overhead` | Listeners 17.0 B, all 11.8; `testnet` gave 16.3 and 11.1. A try before it failed to find Python |
| Playbook, loopback | `default` | overloaded | No verdict broken |
| One of 500 | `fleet-peak`, 10,000 nodes | incomplete | 499 machines missing, as they were |
| Namespaces | `fleet-outage`, 6 links | overloaded | Nothing lost; p99 20.8 s and 72% `busy`, with the harness up to 0.9 s late |
| Namespaces | `fleet-peak`, 8 links | overloaded | p99 5.4 s; listeners 17.7 B |
| Namespaces | `fleet-peak`, 32 links, a kill | fail: `overhead` | p99 1.05 s; listeners 16.8 B, all 11.6, and 30.9 B of headers |
| Namespaces | `fleet-partition` | pass | Healed in 8.5 s; 1.039 bytes for each gained |
| Namespaces | `fleet-outage` | overloaded | No verdict broken. Caught up 4.0 s after the outage, and 9.2 s after the real cut |

What the runs on 16 to 218 machines showed has [its own entry](fleet-runs.md).
