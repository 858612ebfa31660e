"""H10: Digests share one queue with look-ups and with the check of a repeat, so enough of them hold those up for
seconds.

A repeat of a transaction that the node holds is then told `busy`: "this node's copy cannot be read". The control has
as many listings in place of the digests. It fails if a repeat is refused.
"""

import sys
import time

from harness import Node, make, now

COUNT, CONNECTIONS = 600_000, 1500
node, first = Node("node").start(), now() - 30_000
txs = [make(size=18, created=first + at // 7) for at in range(COUNT)]
node.accept(txs)


def trial(path):
    clients = [node.connect() for _ in range(CONNECTIONS)]
    for client in clients:
        client.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
    time.sleep(0.5)
    answers, slowest = [], 0
    for tx in txs[:5]:
        answers.append(node.json("/v1/transactions", tx))
        began = time.time()
        assert node.get(tx) in (200, 503)
        slowest = max(slowest, time.time() - began)
    for client in clients:
        client.close()
    print(
        f"beside {CONNECTIONS} of {path}: repeats {[it['code'] for it in answers]}, slowest look-up {slowest:.2f} s",
        {it["detail"] for it in answers if "detail" in it} or "",
    )
    time.sleep(2)
    return any(it["code"] != "accepted" for it in answers)


trial("/v1/admissions?follow=false&sample=4000000000")
sys.exit(trial("/v1/digest"))
