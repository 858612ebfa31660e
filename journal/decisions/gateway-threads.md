# A gateway that takes 100,000 single submissions a second

**Status:** current. It replaces the API's one thread in [node-threads](node-threads.md), and adds an exception to [allocator](allocator.md). [Later figures](edge-measured.md) are of release builds.

- **The problem.** The API had one thread, which took about 13,000 single submissions a second. Offered 50,000, `c1710f9c` accepted 921 to 14,642, hung up on thousands of clients, and lost its follower. Cores were idle.
- **The choice.** Connections that submit move to further threads while the first runs hot, and readers stay. Those threads have their own runtimes and their own heap.
- **The number.** On eight cores, all of 50,000 a second from 4,000 connections get their OK, in 62 to 70 ms at p99. The most is about 115,000.

## Measured

`tidewire-lab scale FOLDER singles --duration 5s --rate N`, on virtual AMD EPYCs with a virtual disk. The node has eight cores, a peer and a follower. The schedule ignores replies, and a third of the payments are children of one that was just sent.

| Offered | Build and machine | Accepted a second | OK at p99 | CPU for each |
|---|---|---|---|---|
| 50,000 | `c1710f9c`, release, quiet | 921, 14,642, 12,576 | 9 to 14 s | |
| 50,000 | After step 4 below, release, quiet | All, three times | 62, 70, 67 ms | 68 to 73 µs |
| 50,000 | Final, development build, shared | All, three times | 9, 17, 18 ms | 45 to 47 µs |
| 100,000 | After step 5, likewise | 93,869, 95,717 | 0.5, 0.4 s | 50 µs |
| 130,000 | Likewise | 114,751 | 0.5 s | 49 µs |
| 200,000 | Likewise | 111,157, 111,748 | 1.1, 0.9 s | 55 µs |

At 200,000 the follower had each admission within 72 ms at p99. **`busy` misses its second:** it came within 1.3 to 1.4 s of the schedule at p99, and within 2 s for children whose parents had been refused, which first wait for them.
Timed from their sending, 99% of OKs and refusals together took under 0.83 s. Some of that is probably new connections that overflow the kernel's queue and try again a second later, which was not traced.

At 7,000 singles a second no helper is needed. The development build took 65 to 73 µs each, in turn with 56 to 76 for the release of `c1710f9c`, and 49 to 52 MB against 41. It had 48 to 49 MB before any of this.

## Each step

Single runs of development builds, on a machine whose other load varied a good deal, unless it says otherwise.

| Step | Gain |
|---|---|
| 1. Known clients borrow the waiters' seats, and 8,192 submissions may be under way | At 50,000 offered, 12,600 accepted against 1,100, and the follower kept its connection |
| 2. Helper threads. A plain submission goes round the router and the ledger of loans, and a turn of them enters the pool together | 35,000 of 50,000, but 10,000 of 100,000. At 7,000, which needs no helper, 91 µs against 111 |
| 3. Tasks that another thread wakes go first. By default they get one turn in 31, so answers starved behind new requests | 29,000 of 100,000. Measured together with [one sync](one-sync.md) |
| 4. A heap for the helpers | All of 50,000 against 28,000, by lifting glibc's limit of one heap alone |
| 5. At most 2,048 requests wait for parents, and not two thirds of the seats | 111,000 of 200,000, against 64,000 of 160,000 |

My wrong guess was that the ledger's and the store's locks would be the limit. It was `malloc`'s: the node asks glibc for one heap, and in a virtual machine each sleep on that lock costs an interrupt.

## Options

| | |
|---|---|
| tokio's runtime of many threads | Reasoned only. A worker that is woken and finds a task wakes another, so every node would pay a second wake-up for most answers |
| Giving only new connections to helpers | Reasoned only. A surge comes over the connections that are already open |
| A parser of our own for submissions | Reasoned only. Hyper was about a twentieth of the profile |
| A glibc heap for every thread | Measured in step 4, but it takes the relay's huge pages and adds memory at every node. glibc fixes its limit when a second thread first allocates, so it cannot be raised later |
| **mimalloc for helpers alone** | It adds about 0.4 MB of code to a node that never uses it |

## The roofline

A request is one read and one write of a socket, and a share of a poll and a sync. The kernel was about two fifths of a loaded node's profile, so some 20 µs is the floor on this machine, or 400,000 a second on eight cores. We are at under a third of that.
The rest is spread thinly, and looks like misses of the cache in some 25 kB for each connection. A refusal costs over half of what an OK does, so well beyond twice its capacity no order of work could both keep four fifths and answer the rest. Batches cost a tenth as much.
