# A thousand nodes on one machine

**Status:** current. It continues [full-size](full-size.md).

- **The problem.** Every large run had failed on rented machines, and nothing cheaper showed how a design behaves among many nodes.
- **The choice.** `tidewire-lab fleet local` runs a fleet as one loopback address for each 200 nodes.
- **The numbers.** A thousand nodes keep every promise at 300 tx/s, with 0.49 s at p99. **Two thousand collapse before the load begins.**

These are single runs of `1758eccc`, which [answers by gaps](evidence.md), with thin LTO on 32 hardware threads of a quiet AMD EPYC. No build with debts was run beside it.

    tidewire-lab fleet local scenarios/fleet-thousand.toml --data-dir /dev/shm --seed 7701 [--outbound 8] [--nodes 2000]

| | 1,000, 8 links | 1,000, 32 links | 2,000, 32 links |
|---|---|---|---|
| Verdict | Pass | Pass | No result in 190 s |
| To the last node at p99 | 462 ms | 491 ms | |
| Overhead at listeners; at nodes that only dial, B | 37.2; 5.16 | 43.5; 6.86 | |
| Absent IDs and digests answered, where no fault excuses it | 100%, 100% | 99.94%, 99.71% | |
| Heal after ten kills | 0.5 s | 1.8 s | |
| ms of processor time a second, after the kills: listeners; the others | 25; 11 | 35; 14 | 24; 13, which is all there is |
| The machine at its busiest | 52% | 77% | |

**Overhead grows by 17% at listeners from 8 links to 32, and by 33% at nodes that only dial.** The second is over the limit of 30%. The runs were separate, so no verdict said so.
The host kept the second run waiting for 44 core-seconds. It took 14 GB of memory.

## What grows with the number of nodes

- **The harness did, with the square.** Each host listed all the machine's sockets every second. The kernel now filters them by address, which was not timed alone. The harness takes 6% of the machine.
- **A node showed no such growth.** Among 100 an earlier build took 30 and 15 ms a second over a whole run, with 80 inbound links in place of 94. Among 1,000 it is 43 and 18, with the kills, on a fuller machine. That comparison is too rough to rule out some.
- **Two thousand would need 1.5 machines.** Two of ten hosts were not linked after a minute, and the first then fell from 6,400 links to 1,100 and did not recover.
  A third of the nodes' time went to their threads for blocking work, against 0.3% among 1,000. Saving the state after each lost link is my guess, and that is where to look first. The profile of that run was lost.

Not run at this size: a partition, churn, and starved nodes. If the command is interrupted, its nodes stop, but a few kB stay in the temporary folder.
