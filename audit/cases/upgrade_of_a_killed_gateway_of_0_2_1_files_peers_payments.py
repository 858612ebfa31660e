"""W1800. A gateway of 0.2.1 has just accepted a payment. It is killed, stays down for a lifetime, and comes back upgraded. What
its peers sent it in its last 3 s becomes dead letters, along with its own.

With --control it is stopped cleanly.
"""

import os
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

FLAGS = ["--ttl", "12s", "--max-clock-error", "2s", "--no-discovery"]
peer = Node("peer", *FLAGS, listens=True).start()
gateway = Node("gateway", *FLAGS, peer, program=os.environ["TIDEWIRE_0_2_1"]).start()
need(until(gateway.is_ready))
for _ in range(60):
    peer.accept([make() for _ in range(10)])
    time.sleep(0.1)
gateway.pay(make())
time.sleep(0.5)
gateway.stop() if CONTROL else gateway.kill()
time.sleep(16)
gateway.program = BINARY
gateway.start()
time.sleep(4)
say("dead letters:", letters := gateway.status()["dead_letters"])
sys.exit(int(letters > 1))
