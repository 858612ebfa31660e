"""T258: Waits for sets of keys whose clients have gone keep the room for keys, so the customer's next read gets 429 for 15 s.

In the control the clients reset their connections.
"""

import os
import select
import socket
import struct
import sys
import time

from customers import call, customers_file, head
from harness import CONTROL, need
from keyed import keyed_node

node = keyed_node("node", "--customers-file", customers_file(bank="")).start()
keys, clients = os.urandom(32 * 100_000), [node.connect() for _ in range(40)]
for client in clients:
    client.sendall(head("bank", "/v1/admissions/page?wait=5m", len(keys)) + keys)
    time.sleep(0.1)
need(select.select(clients, [], [], 10)[0], "the room is not used up")
for client in clients:
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", CONTROL, 0))
    client.close()
time.sleep(5)
status, answer = call(node, "bank", "/v1/admissions/page", keys)
print("5 s after all have closed:", status, answer[:200])
sys.exit(0 if status == 200 else 1)
