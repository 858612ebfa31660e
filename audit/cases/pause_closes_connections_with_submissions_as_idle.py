"""T2079: After a pause, a node closes connections as idle whose submissions had come in time, and answers none of those.

On waking, `epoll_wait` fails with EINTR, so the timer for idleness fires before any socket is seen to be readable. `serve` then
ends without `has_unread_bytes`. It takes two minutes. In the control the same pause comes in the connections' first seconds.
"""

import signal
import sys
import time

from harness import CONTROL, Node, make, say

node = Node("node").start()
HEAD = b"POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 400\r\n\r\n"
clients = [node.connect() for _ in range(20)]
for client in clients:
    client.sendall(HEAD + make())
    client.recv(1000)
time.sleep(1 if CONTROL else 116)
node.process.send_signal(signal.SIGSTOP)
time.sleep(0.5)
for client in clients:
    client.sendall(HEAD + make())
time.sleep(5)
node.process.send_signal(signal.SIGCONT)
unanswered = sum(not client.recv(1000) for client in clients)
say(f"{unanswered} of {len(clients)} submissions have no answer")
sys.exit(unanswered > 0)
