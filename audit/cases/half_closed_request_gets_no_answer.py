"""H14: A client that sends a whole submission and then closes its sending side, as `nc -N` and socat do, gets no
answer.

The control leaves that side open. It fails if a submission that has arrived is not answered.
"""

import socket
import sys

from harness import Node, make

node = Node("node").start()


def unanswered(half_closes):
    count = 0
    for _ in range(50):
        with node.connect() as client:
            client.sendall(b"POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 400\r\n\r\n" + make())
            if half_closes:
                client.shutdown(socket.SHUT_WR)
            count += client.recv(100) == b""
    print(f"half closed: {half_closes}; {count} of 50 got no answer; the node holds {node.status()['transactions']}")
    return count


sys.exit(unanswered(False) + unanswered(True) > 0)
