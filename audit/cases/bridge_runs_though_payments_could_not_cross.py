"""N49: The stand-in takes payments that no envelope can carry, and their children cross without them. It also has N32.

The largest payment with the most parents must cross and name them all. One with a byte or a parent more must stay out of both
networks, and so must its child. A bridge must refuse to run with larger limits, or with a legacy node that grants one link.
`bridge` and `bridge-node` must be beside $TIDEWIRE.
"""

import hashlib
import os
import pathlib
import socket
import struct
import subprocess
import sys

from harness import BINARY, Node, Proxy, framed, free_address, is_listening, make, need, now, say, spawn, until

BRIDGE, BRIDGE_NODE = (pathlib.Path(BINARY).with_name(name) for name in ("bridge", "bridge-node"))
TIME_MS = now()


def pay(parents: list[bytes], size: int = 3000) -> bytes:
    head = struct.pack(">QB", TIME_MS, len(parents)) + b"".join(hashlib.sha256(it).digest() for it in parents)
    payment = head + os.urandom(size - len(head))
    wallet.sendall(framed([payment]))
    return payment


def envelope(payment: bytes, parents: list[bytes]) -> bytes:
    return make([envelope(it, []) for it in parents], created=TIME_MS, payload=payment)


def refuses(words: str, *flags: str) -> bool:
    bridge = spawn(BRIDGE, "run", "--api", node.api, *flags, stderr=subprocess.PIPE, text=True)
    has_refused = until(lambda: bridge.poll() is not None, 60) and words in bridge.stderr.read().partition("Error:")[2]
    say(f"it refuses to run, with {words!r}: {has_refused}")
    return has_refused


node, legacy = Node("node", program=BRIDGE_NODE).start(), free_address()
spawn(BRIDGE, "stand-in", "--listen", legacy, stderr=subprocess.DEVNULL)
need(until(lambda: is_listening(legacy)), "the legacy node did not start")
spawn(BRIDGE, "run", "--api", node.api, "--legacy", legacy, stderr=subprocess.DEVNULL)
wallet = socket.create_connection(legacy.split(":"))
parents = [pay([]) for _ in range(65)]
for beyond in pay(parents), pay([], 62_967), pay([], 70_000):
    pay([beyond])
largest = pay(parents[:64], 62_966)
has_crossed = until(lambda: node.holds(envelope(largest, parents[:64])))
count = node.status()["transactions"]
say(f"the largest has crossed with all its parents: {has_crossed}; the node holds {count}, and should hold 66")

slots = iter([legacy])
one_slot = Proxy(lambda: next(slots, None))
verdicts = [has_crossed, count == 66, refuses("could not cross", "--legacy", legacy, "--legacy-size-max", "62967")]
sys.exit(not all([*verdicts, refuses("no second link", "--legacy", one_slot.address)]))
