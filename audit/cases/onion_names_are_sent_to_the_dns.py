"""H495: Nodes that have no proxy must not ask the DNS for an .onion name (RFC 7686), or for any other that is outside it.

Listeners advertise such names, and a dialler has them as seeds and pins. One that has no other seed must say why it cannot dial.
"""

import sys
import time

from harness import Node, isolate, need, run, say, until
from private_network import name_server

isolate()
NAMES = ["a" * 56 + ".onion", "B" * 56 + ".ONION.", "c.b32.i2p", "d.invalid"]
asked = name_server(lambda _: [])
run("ip address add 192.0.2.1/32 dev lo")
SEED = "--seed=192.0.2.1:7400"
Node("seed", "--listen=192.0.2.1:7400").start()
for name in NAMES:
    Node("hidden", f"--advertise={name}:7400", SEED, listens=True).start()
Node("dialler", SEED, *(f"--{kind}={name}:7400" for name in NAMES for kind in ("seed", "peer"))).start()
Node("plain", SEED, "--seed=plain.test:7400").start()
lone = Node("lone", f"--seed={NAMES[0]}:7400").start()
need(until(lambda: "plain.test" in asked), "the name server is not used")
time.sleep(10)
say(f"looked up: {set(asked)}; the lone one says: {(reason := lone.status()['not_ready'])}")
sys.exit(0 if set(asked) == {"plain.test"} and "proxy" in reason else 1)
