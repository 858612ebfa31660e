# A feed that workers share

**Status:** current.

- **The problem.** Each worker of a ledger decoded the whole feed, at 703 bytes for each 400, so four booked less than one: 19,000 a second against 34,000. Each key took a connection.
- **The choice.** The node filters by shard or by a set of keys, and has a binary form with one cursor for each run. The filters depend only on a transaction's bytes, so [portable cursors](failover.md) needed no change.
- **The number.** Four workers booked 70,000 a second into PostgreSQL, through the death of one and of their node. One consumer reads 1.55 million a second with bodies, where Redis gave 0.62 million.

All figures are from the dev profile and a RAM disk, on a shared 32-core virtual machine whose speed varied by half.

## One consumer

A Go client on one core reads 1.5 million transactions of 400 bytes, and gives each memory of its own. The server has two cores. Redis gives the same by `XREAD`, 1,000 at a time, to go-redis.
Each column is a series of runs in turn, in thousands a second: the median and the range.

| Design | Four runs | Seven runs |
|---|---|---|
| Redis | 696 (579 to 848) | 619 (547 to 780) |
| Binary frames | 872 (767 to 926) | |
| And bodies that share their buffer, with one step read ahead | 1,224 (1,087 to 1,444) | |
| Up to six steps read ahead | 1,404 (1,294 to 1,567) | 1,408 (1,332 to 1,617) |
| And two reads for a step, in place of three | | 1,552 (1,395 to 1,610) |

Lines of JSON gave 123,000 and 172,000. The worst pair of the last series was 1,552 against 780, just under twice.

With one step ahead ("Read one step of a binary feed ahead"), the reading thread slept and was woken for each, and on a busy host that took as long as the step.
A quarter of what is left is SHA-256, since the log does not store IDs. The client alone could do about 2 million.

## Four workers

Three nodes, 70,000 a second for 45 s. One worker is killed after 15 s, and the node that all follow after 30 s.

| Workers | Booked | After the node's death |
|---|---|---|
| Go, into PostgreSQL | 3,150,000, with the node's digest | 374,000 came again. The oldest that a run began with was 5.6 s old |
| `tidewire-lab scale /dev/shm workers`, first run | 3,152,500, with the node's digests | 445,000 behind after 15 s, and then caught up. The cause was not found |
| Second run | 3,154,000, likewise | 4,300 behind after 15 s, as before it |
| Third run | 3,153,500, likewise | 4,400 behind |

The Rust follower waits 5 s for its node to come back before it moves, which is 350,000 transactions.

## Sets of keys

The set is the body of the request that opens the stream. A set stored under a name would spare sending 3.2 MB at each move, but needs a lifetime, and a second step at each node behind a load balancer.
Hex in JSON would be twice the size. The node keeps the keys sorted, end to end, so a set costs only its own bytes.

With `tidewire-lab scale /dev/shm key-set`, 10,000 payments to 100,000 keys came once each through the node's death, and none of 129,570 others. From submission they took 50 ms at the median and 118 ms at p99.
