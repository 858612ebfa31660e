"""T189: Waits whose connections have been closed count against `open-reads` for their whole time, up to 5 minutes.

A customer with `open-reads = 8` waits for 8 payments, and its program is restarted, which closes those connections. It then
has none, yet every read gets 429. The control ends the connections with a reset in place of an ordinary close.
"""

import socket
import struct
import sys
import time

from customers import call, customers_file, head
from harness import CONTROL, Node, id_of, make, need, until

node = Node("node", "--customers-file", customers_file(shop="open-reads = 8")).start()
held = make()
need(call(node, "shop", "/v1/transactions", held)[0] == 200)
waits = [node.connect() for _ in range(8)]
for wait in waits:
    wait.sendall(head("shop", f"/v1/transactions/{id_of(make())}?wait=5m"))
time.sleep(1)
for wait in waits:
    if CONTROL:
        wait.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    wait.close()

began = time.time()
is_served = until(lambda: call(node, "shop", f"/v1/transactions/{id_of(held)}")[0] == 200, 40, 0.5)
print(
    f"with no connection open, the customer's reads were refused for {'' if is_served else 'over '}{time.time() - began:.0f} s"
)
sys.exit(not is_served)
