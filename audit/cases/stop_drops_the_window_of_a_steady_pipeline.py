"""T185: Clients keep 8 submissions under way on each connection, and send the next for each answer. A stop says `Connection: close`
at once, with 7 whole requests behind that, which reached the node before the signal and are never answered.

In the control they send 8 at a time, and the next 8 only after all the answers.
"""

import collections
import contextlib
import itertools
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, ROOT, Node, compile_library, make, need, say, until

WINDOW: int = 8
HEAD: bytes = b"POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 400\r\n\r\n"
node = Node("node", Node("peer", listens=True).start())
node.environment |= {"LD_PRELOAD": compile_library("slower_syncs"), "SLOW_SYNCS": str(ROOT), "SYNC_MS": "10"}
need(until(node.start().is_ready))


def unanswered() -> list[float]:
    """When each request was sent that got no answer."""
    sent_at: collections.deque[float] = collections.deque()
    with node.connect() as client, client.makefile("rb") as reader, contextlib.suppress(ConnectionError):
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while True:
            count = 0 if CONTROL and sent_at else WINDOW - len(sent_at)
            # The node may have closed, with answers still to be read.
            with contextlib.suppress(ConnectionError):
                client.sendall(b"".join(HEAD + make() for _ in range(count)))
            sent_at.extend([time.time()] * count)
            if not (head := b"".join(itertools.takewhile(lambda line: line != b"\r\n", reader))):
                return list(sent_at)
            reader.read(int(head.split(b"content-length: ")[1].split()[0]))
            sent_at.popleft()
            if b"connection: close" in head:
                return list(sent_at)
    return list(sent_at)


clients = [ThreadPoolExecutor().submit(unanswered) for _ in range(30)]
time.sleep(1.5)
stopped_at: float = time.time()
status: int = node.stop()
lost: int = sum(at < stopped_at for it in clients for at in it.result())
say(f"status {status} after {time.time() - stopped_at:.1f} s; sent before the signal and never answered: {lost}")
sys.exit(int(lost > 0))
