"""H14: A clean stop hangs up on some of 15,000 clients that wait for a transaction.

None of their connections ends before all have had a turn, and the node took that for a stall.
It fails unless each of them is told `busy`.
"""

import http.client
import resource
import sys
import time

from harness import Node, id_of, make, need, say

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
wallet = http.client.HTTPConnection(node.api)
for _ in range(20_000):
    wallet.request("POST", "/v1/transactions", make())
    wallet.getresponse().read()
began = time.time()
status, took = node.stop(), time.time() - began
told = sum(map(is_told, clients))
say(f"the node stopped with status {status} in {took:.1f} s, and {told} of {COUNT} waiters were told `busy`")
sys.exit(status != 0 or told < COUNT)
