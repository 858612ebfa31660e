"""H5: One inbound stranger takes a ready listener out of service (/readyz 503) for as long as it likes.

It claims more than it has, and answers the pulls with 200 tiny orphans a second, none of which is ever admitted.

With --control it makes the same claims and sends nothing. It fails if the node is not ready for over 35 s on end.
"""

import os
import struct
import sys
import threading
import time

from harness import CONTROL, Node, make, now, say, until
from peer import PULL, PULL_END, PULLED, Peer, bodies, message, offer, read_number

Node.timeout_s = 120

honest = [Node("node", listens=True).start()]
honest += [Node("node", *honest, listens=True).start() for _ in range(3)]
victim = Node("node", *honest, listens=True).start()
assert until(lambda: victim.is_ready() and victim.status()["peers"]["outbound"] == 4, 30)
stranger, stamp = Peer(victim, wants=[PULL]), now() - 60_000
nobody = (struct.pack(">Q", stamp) + os.urandom(32)).hex()


def lie():
    while True:
        stranger.send(offer([stamp // 64 - 2, stamp // 64 - 1], 30_000))
        time.sleep(0.04)
        while not stranger.inbox.empty():
            pull = stranger.inbox.get()
            orphans = [] if CONTROL else [make([nobody], created=stamp, payload=4) for _ in range(8)]
            stranger.send(bodies(PULLED, orphans[: read_number(pull, 0)[0] >> 1]) + message(PULL_END, b"\1"))


threading.Thread(target=lie, daemon=True).start()
began, ready_at, longest = time.time(), time.time(), 0
while time.time() - began < 90:
    honest[0].submit(make(payload=390))
    ready_at = time.time() if victim.is_ready() else ready_at
    longest = max(longest, time.time() - ready_at)
    time.sleep(0.1)
status = victim.status()
say(f"not ready for {longest:.0f} s on end; now: {status['not_ready']}")
say(
    f"it holds {status['transactions']} and its peer {honest[0].status()['transactions']}; the stranger sent {stranger.sent / 90e3:.0f} kB/s"
)
sys.exit(longest > 35)
