# What each rule buys

**Status:** current.

- **The problem.** The first design grew a rule for each failure, and twelve of them could be switched off together with no loss. The second must not go the same way.
- **The choice.** Switch each mechanism off in turn, on the scenarios that it was made for, and remove what buys nothing.
- **The number.** Of 32 mechanisms, two bought nothing and are gone. Eight buy little, or only in one small test.

    git checkout 2d5bfce && TIDEWIRE_WITHOUT=rewind cargo run --release -p tidewire-lab -- sweep scenarios/durability.toml --links 8 --seeds 1..3

The networks are shrunk to 40 nodes and 1,000 tx/s, with 8 links, or 32 for a siege. Two figures are two seeds, and times are p99 unless the row says otherwise. The runs were made
just before that commit, on `2c3bb69` with the same switches. Two seeds show only large effects. The names in the first column are values of `TIDEWIRE_WITHOUT`, which the present code does not read.
Some rules have changed since: `absentees` is now [dialling first](partitions.md#dial-first-close-afterwards), and [something like `throttle`](yielding.md) came back.

| Switch | What it does | Scenario | With | Without |
|---|---|---|---|---|
| `patience` | After a timeout, pulls a slice from a second peer | siege, withholding | 7.0, 9.2 s | Some never arrive |
| `send-once` | A sole holder sends each slice to one peer | sole holder, to heal | 15 s | Never |
| `behind` | A node that lags gives up the flood, and says so | mild overload | 7, 8 s | 39, 41 s |
| `trials` | Tries one more upstream peer | siege, withholding | 7.0, 9.2 s | 6.9, 33 s |
| `uplink` | Limits what clients may have queued for the uplink | thin uplink | 6.1, 6.2 s | 15, 16 s |
| `take-back` | Closes links on which the flood is queued behind a thin uplink | thin uplink | 6.1, 6.2 s | 13, 14 s |
| `slow-start` | Accepts clients again by degrees | fivefold overload | 11, 13 s | 18, 21 s |
| `to-clear` | Judges lag by how long the queue would take to clear | fivefold overload | 11, 13 s | 15, 17 s |
| `sticky` | A report of overload ends at a lower threshold than it starts | mild overload | 7, 8 s | 10, 12 s |
| `floors` | Larger windows for a node that is behind | processors overloaded | 14, 23 s | 19, 24 s |
| `queue` | A listener believes that its inbound peers are behind if it has a queue too | processors overloaded | 14, 23 s; 16 B | 16, 17 s; 21 B |
| `rewind` | A new upstream or downstream peer hears of the last 2 s | kills and power losses | 1.0 s; 18 B | 2.8 s; 14 B |
| `push` | Bodies go unannounced, on credit | peak | 0.6 s; 9.2 B | 0.8 s; 13.1 B |
| `doubt-ration` | Limits speculative pulls, from peers that count fewer in a slice | even heal | 13, 15 B | 18, 20 B |
| `hold-back` | [Passes on what a pull got first](overtaking.md) | siege, the slowest | 8.4, 9.6 s | 12.2, 9.6 s |
| `spare-room` | A node that is behind takes the flood again | a partition in three | 2.2, 4.2 s | 2.2, 7.9 s |
| `reflood` | Passes on recent stamps that were pulled | siege, the slowest | 8.4, 9.6 s | 11.1, 9.9 s |
| `refill` | Compares again with a peer that is delivering | sole holder, to heal | 15 s | 16, 18 s |
| `checksum` | Solves a collision on the spot | short IDs of few bits | 2.7 s; 12 B of duplicates | 3.4 s; 0.4 B, and as much in all |
| `exclusion` | Flood and repair keep out of each other's slices | even heal, duplicates | 0.5, 0.7 B | 1.2, 1.6 B |
| `rebroadcast` | Announces a submission again | kills and power losses | 17.7 B | 18.7 B, and four stories fail |
| `absentees` | Gives up silent links early | two partitions, the slowest | 20, 5.5 s | 21, 11 s |

## Those that buy little

| Switch | All that it buys |
|---|---|
| `pieces`: dividing a batch among several first-hop peers | Nothing in the sweep. Without it, peers that give no receipts make a node `busy` for 6% of its answers, in one test |
| `backed-up` | Nothing in the sweep. One story needs it: peers that pull everything and read nothing |
| `adoption`: making a peer that fills the flood's gaps a first-hop peer | 1.1 s for a besieged node's own submissions, in one of two sieges at the full rate |
| `newest-first` | 0.7 s on one seed, now that a node [leaves the state of being behind](catching-up.md) sooner |
| `finishing` | Nothing in the sweep. It took the worst of four heals among wrong clocks from 16 s to under 15 |
| `grace` | 0.2 to 0.4 B of duplicates on long paths |
| `draining` | 0.1 B of duplicates when upstream peers change |
| `nearer`: changing to a nearer upstream peer | Nothing among 40 nodes, where every path is two hops. It is for large networks, and was not switched off in one |

## Gone

- **`probation`** made a listener that had been behind nobody's first choice for 20 s. The figures were the same to the last digit.
- **`throttle`** all but stopped pulls while the flood lagged. Without it p99 was within 0.7 s either way, and the bound under siege has one exception fewer.

## A surprise

Against an attacker that grinds collisions, the checksum makes the slowest delivery *worse*: 5.7 s, against 2.9 s without it. We have not traced why. It stays for honest
collisions, since among 18,000 listeners those would otherwise set p99.
