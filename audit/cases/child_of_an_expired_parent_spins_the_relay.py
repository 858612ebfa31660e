"""H58: One early child of a parent that has just expired makes the relay's thread go round in a circle, for each tick's whole budget.

Every 2 s a stranger pushes one orphan whose parent is about to expire, and a client sends one child of 64 kB of the same parent.
That is 33 kB/s. Meanwhile a payer pays every 50 ms, and a balancer asks for /readyz 50 times a second.
In the control the orphan has another parent of the same age. It fails if the node uses over 30% of a core.
"""

import os
import struct
import sys
import threading
import time

from harness import CONTROL, Node, make, need, now, say, until
from peer import Peer, bodies

PUSHED, TTL_MS, ERROR_MS = 11, 7_200_000, 120_000
POLLS = "--no-polls" not in sys.argv
honest = Node("honest", listens=True).start()
node = Node("node", honest, listens=True).start()
need(until(lambda: node.is_ready() and honest.is_ready()))
time.sleep(1)


def attack():
    while True:
        stranger, stamp = Peer(node), now() - ERROR_MS + 700
        parent, other = [(struct.pack(">Q", stamp - TTL_MS) + os.urandom(32)).hex() for _ in range(2)]
        stranger.send(bodies(PUSHED, [make([other if CONTROL else parent], 100, stamp)]))
        threading.Thread(target=node.submit, args=(make([parent], 65_000, stamp),), daemon=True).start()
        time.sleep(2)


def poll():
    while POLLS:
        node.is_ready()
        time.sleep(0.02)


for it in (attack, poll):
    threading.Thread(target=it, daemon=True).start()
time.sleep(2)
began, cpu, waits = time.time(), node.cpu_seconds(), []
while time.time() - began < 10:
    asked = time.time()
    code = node.submit(make())
    waits.append((time.time() - asked, code))
    time.sleep(0.05)
share = (node.cpu_seconds() - cpu) / (time.time() - began)
waits.sort()
say(f"the node used {share:.0%} of a core; an answer took {waits[len(waits) // 2][0] * 1000:.0f} ms, at most {waits[-1][0] * 1000:.0f};",
    f"{sum(code != 'accepted' for _, code in waits)} of {len(waits)} were refused")
sys.exit(1 if share > 0.3 else 0)
