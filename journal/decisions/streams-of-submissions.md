# One connection for many payments

**Status:** current. It adds to [submit-in-batches](submit-in-batches.md). What it says of nginx [was wrong](streams-behind-nginx.md).

- **The problem.** A gateway had to choose between batches, which it must gather and wait for, and a connection for each payment under way, which loses their order and costs 20 to 50 µs each.
- **The choice.** One HTTP/1.1 request whose body is a batch without an end, and whose answer has a line for each payment.
- **The number.** One stream carries 100,000 single submissions a second, with an OK in 23 to 28 ms at p99, to a node on two cores.

## A streamed request, HTTP/2 or a WebSocket

| | A streamed request | HTTP/2, a request for each | A WebSocket |
|---|---|---|---|
| The transport's cost for each payment | Four bytes, and a share of a read | **8.2 to 8.5 µs** at the server and 11.3 to 11.6 at the client | Not measured |
| Order | That of the bytes | None is promised. A proxy gives each request its own connection to the node | That of the messages |
| nginx 1.31 | With `proxy_request_buffering off`. By default the answer never begins | Not tried | Not tried |
| Caddy 2.11 | With `enable_full_duplex`. The same by default | Not tried | Not tried |
| Rust | hyper, as now | hyper and `h2` | A further library |
| Python | `http.client`, and a thread that reads | A dependency, and the package has none | The same |
| TypeScript | `fetch` in Node 20 ran both ways. Browsers' does not | `fetch` chooses it by itself, over TLS | Built into browsers |

HTTP/2 was measured with a throwaway hyper server that did nothing but answer, on one core, with 256 requests of 400 B under way on one connection, three times.
That alone is over twice what the whole node spends on a payment in a batch, and would take 83% of a core at the target. It would also have left chains out of order behind any proxy.
A WebSocket would reach browsers, which have no use for 100,000 a second, and would need its own way for tokens and parameters.

The price is that proxies do not pass a stream by default. So the client opens it beside its ordinary requests, sends a ping once the answer has begun, and moves over only when that is answered.
**Batches therefore stay in the clients,** for such proxies, for nodes of 0.2.1, and for a client that pays now and then. `submit` got all of 200,000 lines through each of those four proxies.

## Measured

`tidewire-lab scale FOLDER singles --streams 1 --rate 100000 --duration 5s --cores 2`, with a release build on the disk of a very busy machine. The node has a peer and a follower. After a kill it listed all that it had accepted.

| Offered | Accepted in time, thousands a second | OK at p99 | The whole node, for each |
|---|---|---|---|
| 100,000 | 99.6, 99.9, 99.9 | 28, 23, 28 ms | 5.6, 5.2, 5.5 µs |
| 200,000, on two streams | 177, 173 | 1.1, 1.3 s | 4.7, 5.1 µs |

The two cores allow 360,000 at that cost. What held it at 175,000 was not traced; the clients shared three cores with the peer and the follower.
At 250,000 on one stream, the client's own queue of 65,536 overflowed, and 1 to 3% were never sent.

Through a throwaway proxy with a round trip of 100 ms, in thousands a second, with the start included, twice each:

| | Before | Now |
|---|---|---|
| `submit --whole`, 150,000 lines | 8.7, 8.7 | 40.2, 37.8 |
| `submit`, 100,000 payloads | 8.4, 8.3 | 15.0, 15.1 |
| Python, 40,000 | 3.1, 3.2 | 6.4, 6.8 |
| TypeScript, 40,000 | 5.8, 6.0 | 8.8, 10.2 |

`submit` keeps to 2,000 unprinted payloads, since a run that follows a kill would wrap those anew.

## In the node

A stream is cut into parts, at once if none is under way, and otherwise each millisecond. Each part goes the way of a batch, so there is no second path to an OK.

| Question | Answer | What was turned down |
|---|---|---|
| In which order do lines come? | Any, with an index | In the order sent, one early child would hold up all others for 8 s |
| How do early children wait? | The driver sets each apart as a batch of its own | Judging twice, first without a wait, would charge the customer and check the signature twice |
| Do they count against the window? | No | A chain behind a gap would fill it, and the parent that is sent again could not get in |
| Who reads the request? | A task of its own | If the answer's body drove the work, a client that does not read would keep its parts' memory for good |
| How are parts kept in order? | They are parsed and validated side by side, and each then waits until the one before has reached the driver | One at a time would hold a stream to one validator's pace |

## In the clients

A `Network` keeps a stream to a node once four requests have followed each other within a second. Its concurrent calls then share one connection, in their order.

`submit_all`, and so `tidewire submit`, has up to eight batches under way on it. At the first line that is not settled it stops, takes the answers that are due, and goes on one batch at a time from that line.
So the rules for limits, stamps and lost chains are the old ones, and there is no second set of them.

The packages do the same with their `Submitter`. Python's one thread both writes and reads, so it has four batches under way, whose answers fit in what a node keeps unread.
TypeScript has eight, and closes the stream when it has nothing left, since that would keep the program from ending. In a browser it sends batches.
Both send the next batch early only if there is a backlog. A payment that comes while a small batch is under way still waits for that one's answer.
