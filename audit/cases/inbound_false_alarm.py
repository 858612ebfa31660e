"""H4: Strangers that only dial, and make no transaction, have every listener of an idle network answer `busy`.

Four of them at each of eight listeners say that they are behind, and one pulls 20 transactions a second.

With --control they pull the same, and do not say so. It fails if over one submission in ten is refused.
"""

import sys
import threading
import time

from harness import CONTROL, Node, make, now, say, until
from peer import BACKPRESSURE, PULL, Peer, message, number

Node.timeout_s = 120

listeners = [Node("node", listens=True).start()]
listeners += [Node("node", *listeners, listens=True).start() for _ in range(7)]
assert until(lambda: all(it.is_ready() and it.status()["peers"]["outbound"] == 7 for it in listeners), 60)


def load(seconds):
    codes, end = [], time.time() + seconds
    while time.time() < end:
        codes.append(listeners[len(codes) % 8].submit(make(payload=390)))
        time.sleep(0.01)
    return {code: codes.count(code) for code in set(codes)}


def lie():
    while True:
        for group in strangers:
            [it.send(message(BACKPRESSURE, b"\0" if CONTROL else b"\1")) for it in group]
            group[0].send(pull)
        time.sleep(1)


pull = message(PULL, number(41) + bytes(16) + number(now() // 64) + b"\1\1" + b"\0\1\1" * 100)
say("before:", load(10))
strangers = [[Peer(it) for _ in range(4)] for it in listeners]
threading.Thread(target=lie, daemon=True).start()
codes = load(40)
say("with the strangers:", codes, f"and {sum(it.is_ready() for it in listeners)} of 8 are ready")
sys.exit(codes.get("busy", 0) > sum(codes.values()) / 10)
