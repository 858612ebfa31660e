"""W1478. A relay of 0.2.1 has had one client. It is killed, stays down for a lifetime, and comes back upgraded. All that
its peers sent it in its last 3 s becomes dead letters. An upgrade to 0.3.0 makes none.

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
time.sleep(0.5)
relay.stop() if CONTROL else relay.kill()
time.sleep(16)
relay.program = BINARY
relay.start()
time.sleep(4)
say("dead letters:", letters := relay.status()["dead_letters"])
sys.exit(int(letters > 0))
