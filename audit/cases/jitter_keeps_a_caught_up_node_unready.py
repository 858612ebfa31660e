"""T296: a node that has caught up becomes ready, and gives 404s.

A node has 24 outbound links, each of 30 to 230 ms one way, and 400 payments a second. It is paused for 15 s, and holds all that it
missed seconds later. It then stayed unready for many times as long.

Control: the lines take a steady 130 ms.
"""

import random
import signal
import sys
import threading
import time

from delay import Line
from harness import CONTROL, NODES, Node, make, need, now, say, until

PAUSE_S = 15

peers: list[Node] = []
for _ in range(24):
    peers.append(Node("peer", "--no-discovery", *peers[-2:], *peers[:1], listens=True).start())
lines = [Line(lambda peer=peer: peer.address) for peer in peers]
node = Node("node", "--no-discovery", *lines, listens=True).start()
need(until(lambda: all(it.is_ready() for it in NODES)))


def pay() -> None:
    while True:
        random.choice(peers).batch([make(size=100) for _ in range(40)])
        time.sleep(0.09)


def jitter() -> None:
    while True:
        for line in lines:
            line.delay_s = 0.13 if CONTROL else random.uniform(0.03, 0.23)
        time.sleep(0.3)


for work, seconds in ((pay, 4), (jitter, 8)):
    threading.Thread(target=work, daemon=True).start()
    time.sleep(seconds)
node.process.send_signal(signal.SIGSTOP)
time.sleep(PAUSE_S)
node.process.send_signal(signal.SIGCONT)
woke_at, digest = time.time(), f"/v1/digest?partial=true&to_ms={now()}"
need(until(lambda: node.json(digest)["count"] >= peers[0].json(digest)["count"], 30, 0.2))
say(f"it holds all that it missed after {time.time() - woke_at:.1f} s")
until(node.is_ready, 45, 0.2)
took = time.time() - woke_at
denies = until(lambda: node.get(make()) == 404, 45, 0.2)
say(f"it is ready after {took:.1f} s, and gives {'a' if denies else 'no'} 404 after {time.time() - woke_at:.1f}")
sys.exit(took > 15)
