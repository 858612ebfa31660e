"""H14: A clean stop hangs up on some of 15,000 clients that wait for a transaction.

None of their connections ends before all have had a turn, and the node took that for a stall.
So that a turn is long on any machine, the node shares one core with two busy processes while it stops.
It fails unless each of them is told `busy`.
"""

import os
import resource
import sys
import time

from harness import Node, id_of, make, need, say, spawn

COUNT = 15_000


def is_told(client):
    try:
        return client.recv(12)[9:] == b"503"
    except OSError:
        return False


need(resource.getrlimit(resource.RLIMIT_NOFILE)[0] >= COUNT + 4096, "the limit on open files is too low")
node, clients = Node("node").start(), []
for _ in range(COUNT):
    clients.append(node.connect())
    clients[-1].sendall(f"GET /v1/transactions/{id_of(make())}?wait=5m HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
time.sleep(5)
core = {min(os.sched_getaffinity(0))}
rivals = [spawn(sys.executable, "-c", "while True: pass") for _ in range(2)]
for thread in [*map(int, os.listdir(f"/proc/{node.process.pid}/task")), *(it.pid for it in rivals)]:
    os.sched_setaffinity(thread, core)
began = time.time()
status, took = node.stop(), time.time() - began
told = sum(map(is_told, clients))
say(f"the node stopped with status {status} in {took:.1f} s, and {told} of {COUNT} waiters were told `busy`")
sys.exit(status != 0 or told < COUNT)
