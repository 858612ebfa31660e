# The full runs of 0.3.0

**Status:** current. It continues [where-the-time-goes](where-the-time-goes.md).

## The questions, written before any machine was started

A size is tried only once the one before has said yes. A machine counts as starved if over **25%** of its time is stolen, as a mean under load.

| Scenario | Yes means | One machine, packed and robbed | So |
|---|---|---|---|
| `fleet-surge` | Nothing lost, and 5 s at p99 | **Yes:** 8 nodes, 2.3 s | On to 16 machines: does it hold over real delays and tunnels, with two nodes a machine? |
| `fleet-twenty-thousand` | Nothing lost, 3 s at p99, 30% of growth, 99% of reads | **No:** 97% of 404s and 94% of digests | |
| `fleet-heal` | 30 s, new payments in 10 s, no `busy` | **No:** 28 to 31 s on a fifth of a core, with nothing stolen | No 10,000 nodes |

The same 16 machines are to show what one cannot, since it has no tunnels and loses no power: does a network that has grown answer reads, and at which packing do the other two scenarios pass?
