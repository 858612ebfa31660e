# What the simulator predicts at full size

**Status:** its method is current. [Later runs](figures-of-0-3-0.md#simulated) are of 0.3.0.

- **The problem.** Kestrel has 60,000 nodes, and [the largest real runs](full-size.md) can have a third of that.
- **The choice.** Simulate as much as fits in 128 GB. Where the full rate does not fit, lower it, and charge each transaction more by the same factor.
- **The number.** 60,000 nodes deliver in 1.6 s at p99, with or without churn. 2,000 heal a cut of 90 s in 14.8 s. **A cut of 60,000 was not simulated.**

Each row is one run of `47dae6e4`, and these are all the runs at these sizes. The simulator's prices were not fitted anew, so [its known errors](full-size.md#the-simulator) stand.

| Run | Nodes | tx/s | Prediction | Its cost |
|---|---|---|---|---|
| The peak, for 1 s | 60,000 | 7,000 | p99 1.61 s, which **misses** the scenario's 1.5 s. The slowest took 1.95 s. Overhead is 5.98 B: 13.8 at listeners, and 2.6 at the rest | 1.6 core-hours, 92 GB |
| Churn, for 10 s | 60,000 | 125, at 56 times the cost | p99 1.62 s, and no `busy` | 2.0 core-hours, 48 GB |
| An even cut of 90 s | 2,000 | 70, at 100 times the cost | Healed in 14.8 s, with new payments in 5.1 s at p99, and no `busy`. **Missed** with 2.0 bytes for each gained | 0.4 core-hours, 15 GB |
| The same | 10,000 | The same | **No verdict:** it was stopped at its time limit, 17 s after the cut's end. The worst node lacked 3,500 at the cut's end, 274 after 11 s, and 107 after 14 s, which is about what is in flight | 2.3 core-hours, 77 GB |
| A surge, with the outage | 150 | 100,000 | p99 3.49 s from the first submission, 5.47 B, and no `busy` | 0.4 core-hours, 23 GB |

Every run that ended delivered all that it had accepted to all nodes.

```sh
sim() { tidewire-lab sim "$@" --seed 1 --set network.idle_cores=0.006; }
sim scenarios/sim-kestrel.toml
sim scenarios/sim-churn.toml --nodes 60000 --rate 125 --duration 10s --set network.transaction_cost=56
for nodes in 2000 10000; do
    sim scenarios/fleet-heal.toml --nodes $nodes --rate 70 --set network.transaction_cost=100 \
        --set network.listener_mbit=10 --set network.dial_only_mbit=2
done
sim scenarios/fleet-surge.toml --nodes 150 --set network.cores=2
```

## What follows for real machines

- **Size alone costs little.** From [10,000 nodes](full-size.md#the-simulator) to 60,000, p99 grows by 0.3 s and overhead not at all. The backlog of 10,000 goes about as fast as that of 2,000.
  So if a fleet heals much later, suspect its shared cores and tunnels first. These runs have neither.
- **Bytes mean little at a lowered rate,** since a link's fixed costs are spread over fewer transactions. The churn's overhead was 43 B. The same probably explains much of the 2.0 bytes for each gained, but that was not checked.
- **A wrong guess:** that a low rate makes a cut small. It took about 7.6 MB a node at both sizes, so 60,000 would need some 460 GB. What holds that memory was not traced.
