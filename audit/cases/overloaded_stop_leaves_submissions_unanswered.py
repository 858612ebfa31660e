"""T185: a node that is short of processor time is stopped while thousands of kept-alive connections submit. It closes some of them
without answering the submission that lies in their socket.

A request counts only if it was sent 0.2 s before the connection ended, since a later one may have crossed the close.
In the control the node has its processor to itself.
"""

import os
import selectors
import signal
import socket
import sys
import time

from harness import CONTROL, Node, make, need, say, spawn, until

CONNECTIONS: int = 6000
RIVALS: int = 0 if CONTROL else 7

peer = Node("peer", listens=True).start()
node = Node("node", peer)
core: set[int] = {max(os.sched_getaffinity(0))}
node.start(preexec_fn=lambda: os.sched_setaffinity(0, core))
need(until(node.is_ready))
os.sched_setaffinity(0, os.sched_getaffinity(0) - core or core)
selector = selectors.DefaultSelector()
sent_at: dict[socket.socket, float] = {}


def submit(connection: socket.socket) -> None:
    connection.sendall(b"POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 400\r\n\r\n" + make())
    sent_at[connection] = time.time()


for _ in range(CONNECTIONS):
    submit(connection := node.connect())
    selector.register(connection, selectors.EVENT_READ, connection)
answers, unanswered, stopped_at = 0, [], 0.0
while sent_at:
    if not stopped_at and answers > 3 * CONNECTIONS:
        for _ in range(RIVALS):
            spawn("sh", "-c", "while :; do :; done", preexec_fn=lambda: os.sched_setaffinity(0, core))
        peer.process.send_signal(signal.SIGSTOP)
        node.process.terminate()
        stopped_at = time.time()
    events, seen_at = selector.select(30), time.time()
    need(events, "the node neither answers nor ends")
    for key, _ in events:
        try:
            answer = key.data.recv(4096)
        except OSError:
            answer = b""
        waited, answers = seen_at - sent_at.pop(key.data), answers + bool(answer)
        if not answer:
            unanswered.append(waited)
        if answer and b"connection: close" not in answer:
            submit(key.data)
        else:
            selector.unregister(key.data)
            key.data.close()
status = node.process.wait()
late = [it for it in unanswered if it > 0.2]
say(f"it ended with {status} after {time.time() - stopped_at:.1f} s; {answers} answers, {len(late)} requests without one")
sys.exit(1 if late else 0)
