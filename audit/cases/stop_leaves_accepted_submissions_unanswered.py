"""H14: A clean stop hangs up on submissions that the node has taken and synced.

1. A batch with an early child gets no answer, not even for its other members.
2. Clients with until=relayed lose their answers if the hand-over ends while those are being written. This is a race.
It fails if a transaction is in the pool whose submitter stayed connected and heard nothing.
"""

import signal
import sys
import time

from harness import Node, framed, free_address, id_of, make, need, until


def linked():
    address = free_address()
    peer, node = Node("node", "--listen", address).start(), Node("node", "--seed", address).start()
    need(until(node.is_ready))
    node.accept([make()])
    return peer, node


def send(node, path, body):
    client = node.connect()
    client.sendall(f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)
    return client


def taken_but_unanswered(peer, node, clients):
    def is_answered(client):
        with client:
            try:
                return client.recv(12) != b""
            except OSError:
                return False

    node.process.wait()
    silent = [tx for tx, client in clients if not is_answered(client)]
    node.start()
    count = sum(node.get(tx) == 200 for tx in silent)
    node.kill(), peer.kill()
    return count


(peer, node), payment = linked(), make()
client = send(node, "/v1/batches", framed([payment, make([id_of(make())])]))
time.sleep(0.5)
node.process.terminate()
counts = [taken_but_unanswered(peer, node, [(payment, client)])]
print("a batch with an early child: taken but unanswered", counts[0])
for round in range(10):
    peer, node = linked()
    peer.process.send_signal(signal.SIGSTOP)
    clients = [
        (tx, send(node, "/v1/transactions?until=relayed", tx), time.sleep(0.0001))[:2]
        for tx in [make(size=40) for _ in range(5000)]
    ]
    time.sleep(0.5)
    node.process.terminate()
    peer.process.send_signal(signal.SIGCONT)
    counts.append(taken_but_unanswered(peer, node, clients))
print("5000 clients with until=relayed, ten times: taken but unanswered", counts[1:])
sys.exit(any(counts))
