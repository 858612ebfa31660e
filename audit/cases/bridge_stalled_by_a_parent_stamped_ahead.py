"""L12: One transaction that is stamped ahead, and 1,000 children of it on the legacy network, stop every bridge.

Peers take stamps up to a `ttl` ahead, and `SignedStamps` lets them through. A bridge stamps a child like its parent,
gets `clock`, and puts it back at the front of a queue of 1,000. Honest payments then wait behind them, and are
dropped once they are half a `ttl` old. All programs are unchanged, with default settings. `bridge` and `bridge-node`
must be beside $TIDEWIRE.  With --control the parent is stamped with the present.
"""

import base64
import hashlib
import json
import os
import socket
import struct
import subprocess
import sys
import threading
import time

from harness import BINARY, CONTROL, HOST, ROOT, Node, free_address, make, now, say, spawn, until

Node.timeout_s = 15

BRIDGE, BRIDGE_NODE = (os.path.join(os.path.dirname(BINARY), name) for name in ["bridge", "bridge-node"])
CHILD_COUNT = 1000
payment = lambda time_ms, parents, terms: (
    struct.pack(">QB", time_ms, len(parents)) + b"".join(hashlib.sha256(it).digest() for it in parents) + terms
)

honest, other, attacker = (Node(name, program=BRIDGE_NODE) for name in ["honest", "other", "attacker"])
honest.start("--listen", honest.address)
other.start("--seed", honest.address)
assert until(lambda: honest.is_ready() and other.is_ready(), 20)
TTL_MS = json.loads(honest.ask("/v1/status")[1])["ttl_ms"]
AHEAD_MS = 0 if CONTROL else TTL_MS
legacy = free_address()
spawn(BRIDGE, "stand-in", "--listen", legacy, stderr=subprocess.DEVNULL)
time.sleep(0.5)
for node in [honest, other]:
    spawn(BRIDGE, "run", "--api", node.api, "--legacy", legacy, stderr=open(ROOT / "bridges.log", "a"))
wallet = socket.create_connection((HOST, int(legacy.split(":")[1])))
threading.Thread(target=lambda: [None for _ in iter(lambda: wallet.recv(1 << 16), b"")], daemon=True).start()


def pay_on_legacy(*payments):
    wallet.sendall(b"".join(struct.pack(">I", len(it)) + it for it in payments))


def pay_honestly(terms):
    """Returns a test of whether it has crossed."""
    made = payment(now(), [], terms)
    pay_on_legacy(made)
    lines = lambda: honest.ask("/v1/admissions?follow=false&bodies=true")[1].splitlines()
    return lambda: any(base64.b64decode(json.loads(line)["body"]).endswith(made) for line in lines())


assert until(pay_honestly(b"before"), 10)

# The attacker's own node takes the stamp under other settings, adopts the network's, and joins it.
time_ms = now()
# The parent's own time is too old for it to cross, so no bridge makes a second envelope of it, with a better stamp.
parent = payment(time_ms - TTL_MS, [], b"the attacker's parent")
attacker.start("--max-clock-error", "3h")
carrier = attacker.pay(make(payload=parent, created=time_ms + AHEAD_MS))
attacker.stop()
subprocess.run([BRIDGE_NODE, "adopt", "--data-dir", attacker.folder], check=True, stdout=subprocess.DEVNULL)
attacker.start("--seed", honest.address)
assert until(lambda: honest.holds(carrier) and other.holds(carrier), 60)
attacker.stop()
time.sleep(1)
say(f"both honest nodes hold a parent that is stamped {AHEAD_MS // 60_000} minutes ahead")

# Dated almost half a `ttl` ahead, the children stay recent for a whole one.
pay_on_legacy(
    parent, *(payment(now() + TTL_MS // 2 - 10_000, [parent], b"%d" % serial) for serial in range(CHILD_COUNT))
)
has_crossed = pay_honestly(b"Ada pays Ben 10")
say(f"{CHILD_COUNT} children of it, and then an honest payment, were made on the legacy network")
is_sound = until(has_crossed, 60)
warnings = [
    line[line.index("WARN") :].replace("\x1b[0m", "")
    for line in (ROOT / "bridges.log").read_text().splitlines()
    if "WARN" in line
]
say("the honest payment has crossed:", is_sound, "; warnings of the bridges:", warnings)
say("a new one crosses within 5 s:", until(pay_honestly(b"after"), 5))
sys.exit(0 if is_sound else 1)
