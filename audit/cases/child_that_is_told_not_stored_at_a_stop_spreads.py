"""W1350: `cause: not_stored` means that the request has stored nothing. A stop gives that answer to each early child that is waiting, but
leaves the child with the protocol. If its parent is among the submissions that were already under way, the child is admitted, and handed on.

A gateway has a few streams, on which children are a little ahead of their parents. It is stopped with SIGTERM, up to twelve times.
With --control the parents are ahead.
"""

import contextlib
import http.client
import json
import sys
import threading
import time

from harness import CONTROL, Node, framed, id_of, make, need, say, until

PIECE, LEAD = 200, 3


def pieces(count: int) -> list[list[bytes]]:
    """Each has children, and the parents of those that came a few pieces earlier."""
    parents = [[make(size=60) for _ in range(PIECE)] for _ in range(count)]
    children = [[make([it], 100) for it in row] for row in parents]
    first, second = (parents, children) if CONTROL else (children, parents)
    return [one + other for one, other in zip(first + [[]] * LEAD, [[]] * LEAD + second)]


def stream(all_pieces: list[list[bytes]], refused: dict[str, object], is_flowing: threading.Barrier) -> None:
    sent, connection = [it for piece in all_pieces for it in piece], node.connect()
    connection.sendall(b"POST /v1/submissions HTTP/1.1\r\nHost: node\r\nTransfer-Encoding: chunked\r\n\r\n")
    (response := http.client.HTTPResponse(connection)).begin()
    body = b"".join(b"%x\r\n%s\r\n" % (len(it), it) for it in map(framed, all_pieces)) + b"0\r\n\r\n"

    def send() -> None:
        with contextlib.suppress(OSError):
            connection.sendall(body)

    is_flowing.wait()
    threading.Thread(target=send, daemon=True).start()
    lines = []
    with contextlib.suppress(OSError, http.client.HTTPException):
        while data := response.read1(1 << 20):
            lines.append(data)
    for answer in map(json.loads, b"".join(lines).split(b"\n")[:-1]):
        if "index" in answer and answer.get("cause") == "not_stored":
            refused[id_of(sent[answer["index"]])] = answer


peer = Node("peer", listens=True).start()
node = Node("node", peer)
for attempt in range(12):
    need(until(node.start().is_ready, 40))
    refused: dict[str, object] = {}
    is_flowing = threading.Barrier(5)
    threads = [threading.Thread(target=stream, args=(pieces(60), refused, is_flowing)) for _ in range(4)]
    for thread in threads:
        thread.start()
    held = node.status()["transactions"]
    is_flowing.wait()
    until(lambda: node.status()["transactions"] > held, 5, 0.001)  # noqa: B023
    need(node.stop() == 0)
    for thread in threads:
        thread.join()
    time.sleep(1)
    listing = peer.ask("/v1/admissions?follow=false&partial=true")[1].splitlines()
    spread = refused.keys() & {json.loads(line)["id"] for line in listing}
    say(f"stop {attempt + 1}: {len(refused)} were told not_stored, and the peer has {len(spread)} of them", *[refused[it] for it in list(spread)[:1]])
    if spread:
        sys.exit(1)
