"""T185: a stop does not answer a submission that was pipelined behind a read which is still waiting.

The read's answer carries `Connection: close`, and the node never reads the request behind it.
"""

import sys
import time

from harness import Node, id_of, make, need, say

node = Node("node").start()
payment = make()
node.pay(payment)
with node.connect() as connection:
    read = f"GET /v1/transactions/{id_of(make())}?wait=30s HTTP/1.1\r\nHost: localhost\r\n\r\n"
    head = f"POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(payment)}\r\n"
    connection.sendall(f"{read}{head}Content-Type: application/octet-stream\r\n\r\n".encode() + payment)
    time.sleep(1)
    node.stop()
    answers = connection.makefile("rb").read()
say(answers)
need(answers.startswith(b"HTTP/1.1"), "the read got no answer")
sys.exit(0 if answers.count(b"HTTP/1.1 ") == 2 else 1)
