"""H10: Each /v1/digest under way keeps a whole slice's IDs in memory, and nothing limits how many are under way.

A client puts many small transactions under one stamp, and then asks for the digest on many connections. The control
has as many transactions under many stamps. It fails if the digests add over 256 MB.
"""

import sys
import time

from harness import Node, make, now

COUNT, CONNECTIONS = 200_000, 300


def growth_mb(stamps):
    node, first = Node("node").start(), now()
    node.accept([make(size=18, created=first + at % stamps) for at in range(COUNT)])
    before, began = node.memory_mb("VmHWM"), time.time()
    clients = [node.connect(300) for _ in range(CONNECTIONS)]
    for client in clients:
        client.sendall(b"GET /v1/digest HTTP/1.1\r\nHost: localhost\r\n\r\n")
    statuses = sorted({client.recv(4096)[9:12].decode() for client in clients})
    after, disk = node.memory_mb("VmHWM"), node.status()["disk_bytes"] >> 20
    print(
        f"{COUNT} transactions ({disk} MB of disk) under {stamps} stamps, {CONNECTIONS} digests: statuses {statuses} "
        f"in {time.time() - began:.1f} s, peak memory {before} MB before and {after} MB after"
    )
    node.kill()
    return after - before


growth_mb(30_000)
sys.exit(growth_mb(1) > 256)
