# Comparing two builds on a machine that is shared

**Status:** current.

- **The problem.** On a shared virtual machine, one binary's `relay` thread took anything from 7.2 to 12.4 µs for each transaction, from one minute to the next. Runs made one after the other showed gains and losses that were not there.
- **The choice.** Compare only networks that run at the same time, on the same cores and from the same seed.
- **The number.** In runs made one after the other, huge pages seemed to save a fifth of that thread. In a *pair* of simultaneous runs they saved 7%. Two equal networks in a pair still differ by up to 5%, since their links are drawn at random.
- **Its limit.** Two networks of 120 nodes do not fit one machine, so pairs are small, and small networks overstate what a node costs.

The figures are of the first design (`d40050c`). Those by thread are from `/proc/*/task/*/schedstat`, over 7 s of steady relay. The entries on [CPU](cpu.md), [the allocator](allocator.md) and [profiled builds](profiled-builds.md) use these four kinds of pair:

```sh
# A: a small heal
tidewire-lab testnet scenarios/partition-even.toml --outbound 8 --nodes 14 --duration 30s --warm-up 2s \
    --set 'fault.0.lasting="20s"' --set 'fault.0.at="1s"' --data-dir /dev/shm
# B: the peak
tidewire-lab testnet scenarios/peak.toml --nodes 56 --set network.listening=0.65 --warm-up 6s --duration 12s --data-dir /dev/shm
# C and D: the peak and a heal with few clients, as in a large network
tidewire-lab testnet scenarios/peak.toml --nodes 18 --outbound 12 --warm-up 5s --duration 14s --seed 1 \
    --set network.listening=0.9 --set load.submitters=0.1 --data-dir /dev/shm
tidewire-lab testnet scenarios/partition-even.toml --nodes 12 --outbound 8 --warm-up 2s --duration 34s --seed 1 \
    --set 'fault.0.at="1s"' --set 'fault.0.lasting="24s"' \
    --set network.listening=0.8 --set load.submitters=0.1 --data-dir /dev/shm
```

C and D ran two to four at a time on 8 cores, with 10 to 28 nodes each, and several were judged overloaded. In D all clients are on one side, so the backlog flows one way.

## A regression of 9% that could not be found

Runs of 120 nodes, made in turn, had put `cb70f8b` 9% above `68662cc`. The suspect was the single heap (`M_ARENA_MAX`), which I switched off by preloading an empty `mallopt`.
These are µs for each transaction, side by side, with clients at every node:

| | `68662cc` | `cb70f8b` | without the single heap |
|---|---|---|---|
| 16 nodes, 10 links | 15.03 | 14.72 | 14.66 |
| the same, another seed | 14.98 | 14.70 | 14.74 |
| 36 nodes, 32 links | 10.79 | 10.92 | |
| 80 nodes, half listening, 32 links, 1,500 tx/s | 15.88 | 16.15 | |
| the same, another seed | 13.73 | 13.92 | |

The single heap costs nothing, and stays. With 32 links the later code costs 1 to 2% more. The rest either takes 120 nodes at the full rate to show, or came from making the runs in turn.

A fresh virtual machine misleads in the same way: [touching memory for the first time](scale.md#ten-times-the-peak-a-wrong-guess) once passed for a gain of a quarter.
