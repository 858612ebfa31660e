"""N51: After one payment that is dated 61 minutes back, none of that wallet's later ones reaches the legacy network.

A wallet that has moved spends its last payment each time. Its clock is wrong for the second alone. The bridge leaves that one
out, as documented, and sends its rightly dated descendants to a legacy node that drops them. The case fails if any of those ten
does not cross, also after a restart of the bridge. With --control the error is 59 minutes. `bridge` and `bridge-node` must be
beside $TIDEWIRE.
"""

import hashlib
import os
import pathlib
import socket
import struct
import subprocess
import sys
import threading

from harness import BINARY, CONTROL, ROOT, Node, free_address, is_listening, make, need, now, say, spawn, until

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
STEP_MS = 120_000
heard, chain = set(), []


def pay(error_ms=0):
    """As `envelope` does it."""
    time_ms, last = now() + error_ms, chain[-1:]
    payment = struct.pack(">QB", time_ms, len(last)) + b"".join(hashlib.sha256(it).digest() for it, _ in last) + os.urandom(100)
    latest_ms = now() + STEP_MS // 2
    created = max([latest_ms - (latest_ms - time_ms) % STEP_MS] + [int(it[:16], 16) for _, it in last])
    chain.append((payment, node.pay(make([it for _, it in last], created=created, payload=payment))))
    return payment


def listen(link):
    while head := link.read(4):
        heard.add(link.read(struct.unpack(">I", head)[0]))


node, address, log = Node("node", program=BRIDGE_NODE).start(), free_address(), ROOT / "bridge.log"
spawn(BRIDGE, "stand-in", "--listen", address, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(address)), "the legacy node did not start")
threading.Thread(target=listen, args=[socket.create_connection(address.split(":")).makefile("rb")], daemon=True).start()
start_bridge = lambda: spawn(BRIDGE, "run", "--api", node.api, "--legacy", address, stderr=open(log, "a"))
bridge, first = start_bridge(), pay()
need(until(lambda: first in heard), "the first payment did not cross")
pay(-60_000 * (59 if CONTROL else 61))
later = [pay() for _ in range(10)]
if not until(lambda: heard.issuperset(later), 15):
    bridge.kill()
    start_bridge()
    until(lambda: heard.issuperset(later), 15)
say(f"{len(heard.intersection(later))} of the 10 rightly dated ones have crossed. Warnings: {log.read_text().count('WARN')}")
sys.exit(not heard.issuperset(later))
