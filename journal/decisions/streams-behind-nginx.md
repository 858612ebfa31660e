# Streams behind nginx

**Status:** current. It corrects [streams-of-submissions](streams-of-submissions.md).

**Problem.** Behind the manual's nginx block, streams stalled for good at the first write to the node that blocked ([H1419](../bugs/closed/H1419-streams-stall-behind-nginx.md)).
That block is installed, and gateways have been written to the advice that a ping shows whether a proxy lets a stream through.

**The wrong guess** was that a proxy which carries a ping both ways carries a stream. 200,000 lines had gone through nginx on loopback, whose buffers are larger than a client's window.

**Choice.** nginx gets no streams, and nobody has to change anything for that.

| Who | Is served by |
|---|---|
| A new installation | The block answers 404, as a node of 0.2.1 does |
| The old block, with any client that pings, such as those of 0.3.0 | The node leaves the opening ping unanswered. That is just what a proxy does that lets no stream through |
| The old block, with a gateway that does not ping | Its stream works as before. After 5 s of silence within a transaction, the last line says `busy`, and that the rest is not stored. It used to take two minutes, by when the stamps were too old |
| A node of 0.3.0, or another such proxy | The clients keep to batches for six hours after one stall, which costs about 20 s |

**Knowing nginx.** These are the headers that a server saw, in their order:

| Proxy | |
|---|---|
| nginx 1.22.1 | `X-Forwarded-For`, `Host`, `Connection: close`, `Transfer-Encoding`, `Content-Type` |
| nginx 1.31.1 | The same without `Connection`, which had been the first guess at a sign |
| Caddy 2.11.2 | `Host`, `Transfer-Encoding`, `Content-Type`, `Via`, `X-Forwarded-For`, and more |
| HAProxy 2.6.12 | `host`, `content-type`, `transfer-encoding`, `x-forwarded-for` |

So it is nginx if `X-Forwarded-For` comes before the body's headers. A proxy that is taken for nginx wrongly only costs batches. An nginx that sets no such header is left to the clients' own rule.

| Other option | Why not |
|---|---|
| Larger buffers, or a smaller window | A pause of the node fills any buffer, and a gateway chooses its own window |
| Pings that wake nginx up | It reads no more from the client once its buffer is full |
| An upgraded connection, or HTTP/2 to the node | nginx carries both ways for those. Each is a new protocol, and helps no gateway that exists |
| 404 from the node | It would break gateways that never ping, and whose rate nginx carries |
| A last line in place of the ping's answer | A gateway would take `busy` for a reason to open the next stream, for ever |
| No streams for any request with `X-Forwarded-For` | Caddy and HAProxy carry them |

Those were judged by reading. A stall that falls exactly between two transactions still takes the two minutes, since it looks like a client with nothing to send.
