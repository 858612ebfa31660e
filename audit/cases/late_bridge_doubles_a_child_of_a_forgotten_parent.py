"""W300: Two bridges make two transactions of one payment, if both networks forget its parent between their wrappings.

Tidewire is in two parts, each with a bridge, and both hold the parent. The child is made nearly a `ttl` after it. One bridge is
down until the parent has expired. In the control it is back before that. The `ttl` is 60 s, and the clock error 12 s.
"""

import hashlib
import socket
import struct
import subprocess
import sys
import time

from bridging import BRIDGE, BRIDGE_NODE, start_bridge, start_forgetful_legacy
from harness import CONTROL, NODES, Node, Proxy, framed, free_address, is_listening, need, now, spawn, until

need(BRIDGE.exists() and BRIDGE_NODE.exists(), "the bridge's programs must lie beside $TIDEWIRE")
FLAGS = ["--ttl", "60s", "--max-clock-error", "12s", "--no-discovery"]
west = Node("west", *FLAGS, listens=True, program=BRIDGE_NODE).start()
routes = [west.address]
line = Proxy(lambda: routes[0] if routes else None)
east = Node("east", line, *FLAGS, listens=True, program=BRIDGE_NODE).start()
ends = [Node("end", it, *FLAGS, program=BRIDGE_NODE).start() for it in (west, east)]
need(until(lambda: all(it.is_ready() for it in NODES)))
legacy = free_address()
spawn(BRIDGE, "stand-in", "--listen", legacy)
need(until(lambda: is_listening(legacy)))
bridge = lambda node: spawn(BRIDGE, "run", "--api", node.api, "--legacy", legacy, stderr=subprocess.DEVNULL)
_, eastern = map(bridge, ends)
wallet = socket.create_connection(legacy.split(":"))


def pay(time_ms: int, parents: list[bytes], terms: bytes) -> bytes:
    payment = struct.pack(">QB", time_ms, len(parents)) + b"".join(hashlib.sha256(it).digest() for it in parents) + terms
    wallet.sendall(framed([payment]))
    return payment


def carriers(node: Node, time_ms: int) -> int:
    return node.json(f"/v1/digest?partial=true&from_ms={time_ms}&to_ms={time_ms + 1}").get("count", 0)


parent_ms = now()
child_ms = parent_ms + 58_000
parent = pay(parent_ms, [], b"Ada pays Ben 10")
need(until(lambda: all(carriers(it, parent_ms) == 1 for it in NODES), 10), "the parent has not crossed")
time.sleep(10)
eastern.kill()
routes.clear()
line.close()
until(lambda: now() >= child_ms, 60)
child = pay(child_ms, [parent], b"Ben pays Cy 4")
need(until(lambda: carriers(west, child_ms), 5), "the child has not crossed in the west")
time.sleep(2 if CONTROL else 17)
start_bridge(ends[1].api, start_forgetful_legacy([parent, child], 60_000))
until(lambda: carriers(east, child_ms), 8)
routes.append(west.address)
need(until(lambda: west.status()["peers"]["inbound"] == 2, 60), "the partition has not healed")
time.sleep(6)
counts = [carriers(it, child_ms) for it in NODES]
print(f"the nodes hold {counts} transactions that carry the one payment")
sys.exit(0 if set(counts) == {1} else 1)
