"""T2080: A stop leaves submissions unanswered on connections that pipeline, or that have once sent a chunked request.

Those get no `Connection: close`, so that what is behind can be answered. But after the last call a body that has not come whole
is refused unread, and hyper then ends the connection all the same. The control's requests are small, and each comes in one piece.
"""

import collections
import contextlib
import http.client
import socket
import sys
import threading
import time

from harness import CONTROL, Node, framed, make, say

node = Node("node").start()
endings: collections.Counter[str] = collections.Counter()


def request(is_chunked: bool) -> bytes:
    body = framed([make() for _ in range(1 if CONTROL else 100)])
    head = b"POST /v1/batches HTTP/1.1\r\nHost: localhost\r\n"
    if is_chunked:
        return head + b"Transfer-Encoding: chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\n" % (len(body), body)
    return head + b"Content-Length: %d\r\n\r\n%b" % (len(body), body)


def pay(kind: str, window: int) -> None:
    with node.connect() as client, client.makefile("rb") as answers:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            client.sendall(b"".join(request(False) for _ in range(window - 1)))
            while True:
                client.sendall(request(kind == "chunked"))
                if not answers.readline():
                    break
                headers = http.client.parse_headers(answers)
                answers.read(int(headers["content-length"]))
                if headers["connection"] == "close":
                    endings[f"{kind}: told"] += 1
                    return
                time.sleep(0.01)
        endings[f"{kind}: unanswered"] += 1


threads = [threading.Thread(target=pay, args=it) for it in [("chunked", 1), ("pipelined", 3), ("plain", 1)] * 4]
for thread in threads:
    thread.start()
time.sleep(1)
node.stop()
for thread in threads:
    thread.join()
say(dict(endings))
sys.exit(any("unanswered" in it for it in endings))
