"""W1800. A relay of 0.2.1 has been idle for 6 s. It is killed, stays down for a lifetime, and comes back upgraded. The last 3 s
of its log become dead letters, though its record shows that none of those lacked a receipt.

With --control it is stopped cleanly.
"""

import os
import sys
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

FLAGS = ["--ttl", "12s", "--max-clock-error", "2s", "--no-discovery"]
peer = Node("peer", *FLAGS, listens=True).start()
relay = Node("relay", *FLAGS, peer, program=os.environ["TIDEWIRE_0_2_1"]).start()
need(until(relay.is_ready))
relay.pay(make())
for _ in range(60):
    peer.accept([make() for _ in range(10)])
    time.sleep(0.1)
time.sleep(6)
relay.stop() if CONTROL else relay.kill()
time.sleep(16)
relay.program = BINARY
relay.start()
time.sleep(4)
say("dead letters:", letters := relay.status()["dead_letters"])
sys.exit(int(letters > 0))
