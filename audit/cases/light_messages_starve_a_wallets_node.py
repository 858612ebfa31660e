"""H6: Inbound strangers that send nothing but keep-alives cut a dial-only node off from its listener.

Each link had an equal share of the relay's thread, and a 120th is too little for one that carries 2,000 tx/s each way.
With --control the strangers are silent but for their echoes. It fails if a payment takes over 5 s in either direction.
"""

import sys
import threading
import time

from harness import CONTROL, Node, make, need, say, until
from peer import KEEP_ALIVE, Peer, message

listener = Node("listener", listens=True).start()
wallet = Node("wallet", listener).start()
need(until(wallet.is_ready))
strangers, began, slowest = [Peer(listener) for _ in range(115)], time.time(), 0


def pester(stranger):
    while stranger.is_open and not CONTROL:
        stranger.send(message(KEEP_ALIVE) * 30_000)
        time.sleep(max(0, began + stranger.sent * len(strangers) / 30e6 - time.time()))


def load(node):
    while True:
        node.batch([make() for _ in range(100)])
        time.sleep(0.05)


for work, argument in [(load, listener), (load, wallet)] + [(pester, it) for it in strangers]:
    threading.Thread(target=work, args=[argument], daemon=True).start()
while time.time() - began < 20:
    for origin, other in [(wallet, listener), (listener, wallet)]:
        payment, paid_at = make(), time.time()
        until(lambda: origin.submit(payment) == "accepted" and other.holds(payment), 10)
        slowest = max(slowest, time.time() - paid_at)
say(f"the slowest payment took {slowest:.1f} s")
sys.exit(slowest > 5)
