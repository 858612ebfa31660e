"""T246: A ledger's machine dies without a word. Its streams keep the customer's `open-reads`, so its standby gets 429.

A filter on the case's own sockets drops all that reaches them, as at a machine without power. In the control they are closed.
The standby tries for 4 minutes, or with `--long` for 20.
"""

import ctypes
import socket
import struct
import sys
import time

from customers import call, customers_file, head
from harness import CONTROL, Node, need, say, until

SO_ATTACH_FILTER, DROP_ALL = 26, ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))

node = Node("node", "--customers-file", customers_file(ledger='scopes = ["read"]\nopen-reads = 8')).start()
workers = [node.connect() for _ in range(8)]
for number, worker in enumerate(workers):
    worker.sendall(head("ledger", f"/v1/admissions?shard={number}/8&format=binary"))
    need(worker.recv(4096).startswith(b"HTTP/1.1 200"))
time.sleep(1)
for worker in workers:
    if CONTROL:
        worker.close()
    else:
        worker.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL)))
is_served = until(lambda: call(node, "ledger", "/v1/admissions/page")[0] == 200, 1200 if "--long" in sys.argv else 240, 1)
say("the standby gets", call(node, "ledger", "/v1/admissions/page?limit=1"))
sys.exit(0 if is_served else 1)
