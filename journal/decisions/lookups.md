# Looking up many payments

**Status:** current.

- **The problem.** A gateway could ask about only one ID a request: 19,000 a second over 64 connections. Misses shared one budget of 5,500 a second with 32 peers, and whoever exceeded it had everybody's refused.
- **The choice.** `POST /v1/lookups` and a `GET` run the same code, so `absent` cannot drift from a 404. IDs beyond the budget wait in the driver, and are let through one for each client in turn.
- **The number.** 442,000 held IDs a second, and 24,000 absent ones with 32 links. None of another client's GETs was refused meanwhile.

Figures are from `tidewire-lab scale /dev/shm lookups`, in the dev profile, on 8 cores of a shared 32-core virtual machine. The absent rate is over 10 s, and includes one second's saved budget.

## Held IDs

Sixteen connections look up random IDs in a pool of a million.

| Design | IDs a second | A GET beside it, p99 |
|---|---|---|
| `Reader::get` for each, on two threads | 140,000 and 156,000 | 11 and 5 ms |
| On four | 159,000 | 34 ms |
| On three, with one turn at the store's locks for 128 IDs | 171,000 | 10 ms |
| And with the index block and the body on the stack | 442,000 and 451,000 | 17 and 16 ms |

More threads gained nothing, and the profile showed them sleeping. The store's two mutexes were the wrong guess: sparing them gained 7%.
The same build did 262,000 when it was confined to two cores. The node gives glibc one arena, and each look-up took its lock for three large or zeroed buffers.

Answering from the index alone would save one of two reads. It was not built: `held` would then cover a body that damage has taken, and a payer drops its copy on that word.

## Absent IDs

A question costs 10 bytes an ID on each link, so 20,000 a second to 32 peers is 51 Mbit/s. The budget went from 1.9 to 7.2 MB/s, and is still a quarter of `--max-upload` at most.
A node on a thin line without that flag can now have more of it taken by its own clients.

Turns within that budget were not enough. With two peers it allows 360,000 IDs a second, and a peer looks up 55,000 at most.
The peers then said that they were unable, for whole waves, which carry everybody's IDs. Three nodes, 8 s, stamps in slices of 4,500:

| The node paces by | `absent` | `unknown` | Another's GETs refused |
|---|---|---|---|
| Bytes | 115,024 | 1,661,976 | 102 of 158 |
| Bytes, and what the look-ups cost a peer | 105,000 | 0 | 0 of 126 |

A node spends 45% of what a peer has for all. Not tried: three nodes that all ask one peer that much, or a peer that is catching up and forwards
at most 6,000 IDs a second. By the budgets, either makes whole waves `unknown` at the nodes that ask so much, and so refuses their other clients too.

## Counting peers

`peers=true` sends the same message in a wave of its own, since a denial's wave ends at the first "yes". So no peer needs an upgrade, and the rules of denial are untouched.
It costs an absent ID two questions. With 32 links it counts 22,000 IDs a second.
