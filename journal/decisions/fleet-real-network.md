# A fleet with no proxy

**Status:** current.

- **The problem.** On many machines, every link passed through a proxy in the harness, which delayed, capped, cut and counted it. Cores are what limit the
  size of a run, and with 40 nodes at 7,000 tx/s a machine was 73% busy that way, against 45% with direct links. And when a large run was slow, nothing said why.
- **The choice.** Nodes dial each other directly. Delays and cuts are the real network's, and the harness measures them. Each node gets 16 ports, by which
  the kernel caps it and counts its bytes. Every machine records its gauges each second.
- **The number.** The harness takes 0.11 to 0.13 cores beside the 1.7 to 1.8 of its 40 nodes, or 7%. With the proxy it took 0.45, and the nodes 2.1.

## What it costs

Two hosts of 40 nodes, as network namespaces on one busy machine, with a small program between their `tun` devices for the delay. The figures are those of the
host whose clients send 170 tx/s, since one of 250 has about 30. Release build of `48d573c`, one run to a row:

    tidewire-lab fleet run scenarios/fleet-peak.toml ... --seed 1 --nodes 80 --set network.listening=0.5 --set 'fault=[]' --set load.submitters=0.51 --set load.skew=0

| | Harness, cores | Nodes, cores | Overhead, B | Last node at p99 |
|---|---|---|---|---|
| `--emulate`, with no real delay | 0.45 | 2.14 | 6.29 | 1.25 s |
| Direct | 0.11 | 1.64 | 5.11 | 0.53 s |
| Direct, `--shape` | 0.11, 0.13 | 1.69, 1.79 | 5.12, 5.35 | 0.65, 0.55 s |

Only the cores can be compared. With two hosts, over a third of the direct links stay inside one and have no delay. One more run with `--shape` and one with
`--emulate` collapsed while other work had the cores, and are left out.

The harness also costs the nodes something: their API threads, which serve its samples, its questions and those clients, took 0.15 of the 1.79 cores. Counted
against the harness, that would make it 17%. The host with all the other clients took 0.42 to 0.50 cores, so by proportion the busiest of 250, with a tenth of them, takes 0.04 more than the rest.

## Whose socket is it?

The kernel counts the bytes of every TCP socket, lists them to anyone (`sock_diag`), and announces each socket that it destroys with its final counts. But by
then the socket has no process, user or inode, only addresses. An inbound link is known by its port, and an outbound one by nothing. These were only reasoned about:

- *Look in `/proc/PID/fd` each second.* It misses a connection that comes and goes between two looks, and gives a traffic filter nothing to match.
- *A network namespace for each node.* Exact, and the caps come free. But it needs root even to count, and where a machine has one address, every packet
  also pays for a virtual cable and NAT.
- *A cgroup or a user for each node.* Neither is in the announcement, and neither is known for a packet that is coming in.
- **Let a node choose the ports that it dials from.** Chosen. It is a small option that an operator with a firewall or a shaper can use too (`--dial-from`).
  Links to different peers share a port, so 15 are plenty, and one mask then picks out a node's packets in both directions.

The node could dial from elsewhere, but its overhead would then come out far below nothing. In every calm run, the kernel's count and the nodes' own agreed to 0.00 B
for each transaction.

With a cap of 15 Mbit/s under a load of 22, the busiest node received 99.5% of its cap with `--shape`, and 147% without, which the run reported.

## When was it cut?

A partition from outside comes late, and at a different moment on each machine. My first real cut came 4 s late and voided its run. To allow some slack would
be to give those seconds to the heal, so the machines find out: each probes the other side ten times a second. A cut that reached four hosts at 5.0 to 5.5 s and
left them at 99.0 to 99.5 s was found at 4.8 to 5.4 and 98.9 to 99.4.

The heal is timed from the first machine's return, which can only count against the nodes. Each machine must know that moment before the time allowed is up, to note
where its nodes' logs end. I first thought of having each assume that the others were within 5 s of it, but one slow machine would then void a run. So every
probe carries the earliest end that its sender knows. Bytes are noted every second around the heal, and the merge picks the seconds that it needs.

The clients still go by the scenario's times, since all machines must make the same load. A cut that ended 1.4 to 1.7 s late left 0.2% of a 73 s load unaccepted: children whose parents were on the other side.

## What else had to change

- **Clocks.** They were compared by bounds as wide as the round trip, which is now up to 300 ms, and a run fails at 250. Half of the intended round trip is taken off each bound.
- **A loss of power** used to take the counts of every listener with it, so no run could show both that and overhead. Now only that machine's counts are lost, and its nodes
  are measured from their restart, against what their logs held then.
- **Disk.** I expected to need smaller bodies or two disks for the 90 s partition. It needs 18 GB for 40 nodes, which a 24 GB disk holds, so neither was built.
- **Which machine is slowest?** By mean lag it is always one in Asia or South America, by about 200 ms, and a machine that stalls for 2 s would hide among them. So they
  are ranked by their worst second against the median's.

## The prediction for 10,000 nodes

Written before the run, at `6b4470a`. The simulator has no slow machine and no faults here, so the real run can only be worse.

    tidewire-lab sim scenarios/fleet-peak.toml --seed 1 --warm-up 2s --duration 2s --set 'fault=[]' --set drain=5s --outbound N

| Links | Last node at p99 | Overhead | Listeners | Dial-only nodes |
|---|---|---|---|---|
| 8 | 1.35 s | 4.61 B | 9.50 B | 2.10 B |
| 32 | 1.10 s | 4.43 B | 9.43 B | 1.85 B |

## Every run

All were on one shared machine whose cores were full of other work, so nearly all were *overloaded*, and none says how fast the protocol is.

| Hosts | Scenario | What it showed |
|---|---|---|
| 4 of 30 nodes | `fleet-peak` | Collapsed. The probes were 2.5 s over: the program that made the delays was starved |
| 4 of 12 | `fleet-peak`, twice, once with an outage | Collapsed, with the probes within 6 ms, the cores full and nodes slow to answer. No OK lost in 15 restarts |
| 2 of 40 | `fleet-peak`, seven times | The table above, and a first try on a debug build (5% for the harness) |
| 4 of 10 | `fleet-partition` | Not healed in 46 s, with about 0.15 cores for each node. Results of 32 to 59 kB |
| 4 of 6 | `fleet-partition`, cut for 33 s | Healed in 11.7 s at 0.25 cores a node; 1.052 bytes for each gained. A try before it ran out of disk |
| 4 of 3 | `fleet-peak`, tight caps, twice | The caps above. With the delays taken away, each machine named the regions that were too near |
| 14 of 6, two left out | `fleet-peak` at 500 tx/s, 8 and 32 links, an outage and kills | Complete; p99 0.92 and 1.16 s; no OK lost in 9 restarts; under 4% of links inside a machine |
| 4 over SSH, by the playbook | `default`, emulated | Every verdict kept. A try before it was refused for flags that did not fit the scenario |
