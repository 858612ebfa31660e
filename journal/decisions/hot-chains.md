# A fast chain behind a late parent

**Status:** current. It replaces the limit of 2,048 waiting requests in [gateway-threads](gateway-threads.md).

- **The problem.** Hot accounts sent chains of 1,000 a second, each payment in a request of its own, without waiting for OKs. One late parent made retries multiply for good, and other clients' connections were closed.
- **The choice.** 9,000 requests may wait for parents, and do not count among those under way. Beyond that a chain is cut at its far end. In a surge, new connections borrow the waiters' seats.
- **The number.** Four chains with a parent a second late get no `busy`, against 38,000 to 235,000, and are level again after 1.1 s.

## The trace

There were two faults, and the trial's script blurred both, since its own processor was full.

1. **The wrong child was refused** ([T732](../bugs/closed/T732-hot-chain-never-recovers.md)). Among equal requests the oldest gave way, and that is the head of the chain. So when the late parent came, it freed nothing.
2. **Connections were closed before their first request** ([T733](../bugs/closed/T733-newcomers-closed-in-a-surge.md)). Counting failures by the age of the connection showed that: 34,537 were on new ones, and none on one that had been used.

## Measured

A throwaway client in Go sent the chains for 12 s, beside 200 other payments a second, a quarter of which had a child 100 ms early. It retried after exactly 1 s, or else as the test network's clients do,
after 0.25 s and more with jitter. The node was a development build on two cores of a busy machine. Each cell is one run: the chains' payments that were accepted within 5 s of the end, and their `busy`.

| Chains, and retries | Before | Cut at the far end, 2,048 waiting | And 9,000 waiting |
|---|---|---|---|
| 4, after 1 s | All; 37,967 | 81%; 135,944 | All; 0 |
| 8, after 1 s | All; 78,044 | 29%; 396,149 | All; 11 |
| 4, with jitter | 17%; 234,988 | 48%; 165,381 | All; 0 |
| 8, with jitter | Not run | Not run | All; 106 |
| 6 and 2 s late, after 1 s | Not run | Not run | All; 3,029 |
| The same with jitter | Not run | Not run | All; 4,574 |
| Others' early children refused, in the third row | 205 | 0 | 0 |

The 11 and 106 came as thousands were admitted at once, and counted as under way until they had their answers. They now keep their own seats until then.

**My wrong guess was that the order of refusals was the whole cure.** By itself it is *worse* where every retry comes after the same time. Refusing the oldest then makes a delay line: each payment is refused once,
and comes again in its order, a second late for ever. No order helps a backlog that is much larger than the room and is retried at random, since each round gains only one room's worth.
What the far end gains is that a backlog of a third more than the room still clears, as in the last rows, and that nobody else pays for it.

Refusing a child saves the node nothing, either. Its client keeps the connection, or opens another.

## Through an outage

The test network's clients can now send so. This is `surge-outage.toml`, scaled to five cores, with the eight hot accounts at 750 a second each:

```sh
tidewire-lab testnet scenarios/surge-outage.toml --nodes 6 --rate 15000 --seed 1 --set node.outbound=3 \
    --set load.warm_up_rate=5000 --set load.hot_keys=0.4 --set load.requests=singles
```

| One run each, development builds | Never accepted | `busy` | First submission to the last healthy node, p99 | To an OK, p99 | Limits broken |
|---|---|---|---|---|---|
| Before, singles | 15.8% | 185,357 | Never | 18.7 s | Four |
| After, singles | None | 73 | 2.68 s | 1.06 s | That one, and 9.1 B of overhead |
| After, `streams` | None | 48 | 2.60 s | 0.18 s | None |

The harness called all three overloaded, since other work filled the machine.

## Finding the far end

| Option | |
|---|---|
| The newest stamp | Reasoned only. Every other client's early child is newer than the chain's head |
| Each child's depth is its parent's and one more | Written, and dropped before it ran. Over many connections links overtake each other, and each time the count starts again |
| Refuse at once the child of what has been refused | Reasoned only. With retries in order it is the delay line, and with jitter each link takes several tries |
| **A union-find of the early children, refused ones included** | All that wait are weighed again before a cut, once enough new ones have come. It costs nothing while no child is early |

The real cure is for such a client to use a [stream](streams-of-submissions.md), where links stay in order and wait without a connection each.
