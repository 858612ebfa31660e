"""H11: Honest clients that upload large batches at a steady 8 Mbit/s each are all hung up on, with no `busy`, for ever.

When memory is short the node hangs up on the oldest upload, which is the one nearest its end. Each client here waits
a second, as Retry-After would have it, and tries again. The control has fewer clients. It fails if an upload that
never stalled was hung up on without an answer.
"""

import collections
import shutil
import sys
import threading
import time

from harness import Node, framed, make

SECONDS, BYTES_PER_SECOND, PIECE = 30, 1_000_000, 20_000


def upload(node, outcomes, end, delay):
    time.sleep(delay)
    while time.time() < end:
        body = framed([make(size=4000) for _ in range(1000)])
        try:
            with node.connect() as client:
                client.sendall(
                    f"POST /v1/batches HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n".encode()
                )
                began = time.time()
                try:
                    for at in range(0, len(body), PIECE):
                        time.sleep(max(0, began + at / BYTES_PER_SECOND - time.time()))
                        client.sendall(body[at : at + PIECE])
                except OSError:
                    pass  # An early answer counts too.
                outcome = {b"200": "judged", b"503": "busy"}.get(client.recv(12)[9:], "hung up on")
        except OSError:
            outcome = "hung up on"
        outcomes.append(outcome)
        time.sleep(outcome != "judged")


def trial(clients):
    node, outcomes, end = Node("node").start(), [], time.time() + SECONDS
    threads = [threading.Thread(target=upload, args=(node, outcomes, end, 4 * at / clients)) for at in range(clients)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    print(
        f"{clients} clients for {SECONDS} s: {dict(collections.Counter(outcomes))}; "
        f"the node holds {node.status()['transactions']}"
    )
    node.kill()
    shutil.rmtree(node.folder)
    return "hung up on" in outcomes


trial(5)
sys.exit(trial(24))
