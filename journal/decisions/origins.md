# How many peers a new transaction is first sent to

**Status:** current.

- **The problem.** The node that accepts a transaction sends it to a few *first-hop peers* and asks for a receipt, which tells them that it is the origin. Fewer peers learn less, and delivery takes longer.
- **The choice.** Three, with `--first-hops` for a node that cares more about privacy.
- **The number.** Spies that run 5% of the listeners guess the origin of 23% of transactions, against 24% under flooding. With 30% of the listeners it is **70%, against 66%**, which is slightly worse. Two first-hop peers bring that to 57%, and add 0.08 s to delivery.

## The figures

Spies relay honestly and pool what they hear. The share is of their best guess, by [all signs](../../docs/simulator.md#spies), in one run each.

    tidewire-lab sim scenarios/sim-spies.toml --seed 1 --set network.nodes=2000 --set warm_up=3s --set duration=5s --set network.spies=0.3

| | 5% spies | For certain | 30% spies | For certain | p99 to the last node |
|---|---|---|---|---|---|
| **Three first-hop peers** | 23% | 19% | 70% | 66% | 0.97 s |
| Two (`--set node.first_hops=2`) | 17% | 13% | 57% | 51% | 1.05 s |
| One | 10% | 6% | 39% | 28% | 1.28 s |
| Flooding, in batches of about 4 s (`--baseline flood`) | 24% | | 66% | | 3.2 s |
| Flooding, in batches of about 60 ms | | | 100% | | 0.76 s |
| Erlay, every peer every second | 37% | | 81% | | 1.5 s |
| Erlay, one peer a second | 16% | | 46% | | 10.5 s |

## Why three

Flooding hides an origin only by random delay. At our speed it hides nothing, and it must take three times as long as we do to hide as much. Two first-hop peers would beat even that,
but [60,000 nodes](mesh.md) have no 0.08 s to spare, and the choice is each origin's own: a node that cares sets the flag, and slows only its own clients.

## What this does not show

- **A request for a receipt makes a spy certain,** where flooding's spies never know which of their guesses are right.
- **These spies are passive.** Ones that also claim to have room, or answer late to stand at an uncommon distance, become first-hop peers more often. An origin keeps its
  first-hop peers while they are prompt, so a spy that is one sees all that the node submits.
