# Checking every transaction on every node, as it happens

**Status:** current.

- **The problem.** A sample cannot show that nothing was lost, and a full record does not fit: a minute at the peak on 120 nodes is 50 million admissions.
- **The choice.** Judge each admission as it happens, and keep one bit for each transaction and node.
- **The number.** The checker takes 10 million admissions a second, and the whole harness 3.6 cores for 120 nodes at the peak.

## How it works

The clients register each transaction before they send it, so the checker knows its parents and size from a
source that is not a node. Each admission then sets a bit, tests its parents' bits, and raises the transaction's latest
arrival. The faults are drawn before the run, so an arrival can be classed at once as ordinary or as held back by one.
With 120 nodes at 7,000 tx/s the whole harness used 3.6 cores, about half of that for the wires
(`tidewire-lab testnet scenarios/peak.toml --duration 20s --data-dir /dev/shm`, on a machine that was busy with other work).

Not built: keeping each arrival's time and judging afterwards (4 bytes a pair at best), and comparing digests at the end (no order, no times).

**Keeping up with a heal.** In the first heal at full size (`scenarios/partition-even-capped.toml --outbound 8 --seed
2411961675`, on a machine shared with other work) the harness's timers ran 16 s late at p99, and it said so. I blamed the
checker's map from ID to serial number, a `DashMap`, which led the profile (it is last in commit `a223cb9`). One array that
readers only read took `cargo run --release -p tidewire-scenario --example checker_speed` from 4.1, 4.8 and 4.9 million
admissions a second to 10.9, 9.5 and 10.1. But even the slower figure was several times what the harness had been getting
through. The larger cause seems to be that cores are shared by thread, and the nodes have hundreds. With both the array and
nodes ten steps nicer than the harness, the same run on an equally full machine was 8 ms late.

**Overhead under continuous load.** Draining the network before and after would make the count exact, but wrong clocks
must be measured after 90 s of load, and a pause would let the repair catch up for free. So both ends of the measured time
lie under load, and each node's bytes are set against what *that node* admitted between the same two moments. A body is
forty times its overhead, so I feared that what is in flight at the ends would drown the figure. It does not: over 30 s at
the peak the outside count came to 12.20 B, within 0.04 B of the sum of the nodes' own counters, and in 15 to 45 s runs on
20 nodes without faults the two differed by at most 0.18 B.

**Children travel alone.** A batch is answered when its slowest member is. A child batched with one that waits for a parent
would get its OK late, and its time from OK to the last node would look short. The report also gives the time from making.

**Two mistakes**, both shown by the first run with many overlapping faults, and both now tests:

```sh
tidewire-lab testnet scenarios/churn.toml --nodes 20 --outbound 6 --rate 200 --duration 100s --seed 882486551 \
    --set node.ttl=30s --set node.max_clock_error=10s --set fault.1.every=20s
```

- *A false alarm.* It reported 67 transactions admitted twice. Across a restart the checker kept the bits of transactions
  within 2 s of expiry, since the node need not list them; a wiped node then rightly fetched them again. Each may now be
  admitted once more after a restart, and only once.
- *Too lenient.* A node that had just come back was excused from the delivery time while *any* fault was healing, which
  under churn is always. A median delivery time of 0 ms gave it away. Each fault now excuses only its own victims, and only
  until its own heal is over. The run's median went from 437 ms to 604.

That run still breaks `accepted`, with 1.5% never accepted. A client waits 12 s for a paused node, by when its stamp is
beyond those 10 s of `max_clock_error`, and those clients did not wrap a payload anew as a wallet would. They
[do now](testnet-faults.md#clients-that-stamp-anew).

## A loss that was none

`durability.toml` on a starved machine once broke **durable** 61 times and **order** 4,388 times. The first transactions named lay just beyond the
2 s that the checker allows a clock before expiry. Starving the run further, on nine cores, left a third of the links down: restarted nodes
are kept apart until they have been listed, and the listings were taking many seconds. The checker judged a listing by when it was *asked* for, so
it demanded what had expired before the node came to it. It now goes by the listing's end where that is more than those 2 s later, and a test holds it
to exactly that. The same seed kept every promise in the simulator.
