"""T260: A customer's kept-alive connection loses packets for 3 s while it is sent a read's answer. It recovers, gets that answer, and
submits a child, which waits. Then another read of that customer meets its `open-reads`. The node closes the submitter's
connection, which holds no read, without an answer.

A filter on the case's own socket makes the blip. The control has none.
"""

import ctypes
import http.client
import socket
import struct
import sys
import time

from customers import answer, call, customers_file, head
from harness import CONTROL, Node, id_of, make, need, say

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27
DROP_ALL = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))

node: Node = Node("node", "--customers-file", customers_file(shop="open-reads = 1")).start()
payer: socket.socket = node.connect()
time.sleep(2.2)
payer.sendall(head("shop", f"/v1/transactions/{id_of(make())}?wait=200ms"))
time.sleep(0.1)
if not CONTROL:
    payer.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(DROP_ALL)))
    time.sleep(3)
    payer.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)
say("the read's answer:", answer(payer)[0])
follower: socket.socket = node.connect()
follower.sendall(head("shop", "/v1/admissions"))
need(follower.recv(4096).startswith(b"HTTP/1.1 200"))
child: bytes = make([parent := make()])
payer.sendall(head("shop", "/v1/transactions", len(child)) + child)
time.sleep(0.5)
say("another read:", call(node, "shop", "/v1/admissions/page")[0])
need(call(node, "shop", "/v1/transactions", parent)[0] == 200)
try:
    say("the child:", answer(payer)[0])
except (OSError, http.client.HTTPException) as error:
    time.sleep(0.5)
    say(f"the child has no answer: {error!r}; it is on the disk: {node.holds_on_disk(child)}")
    sys.exit(1)
