"""L1220: A node of 0.2.1 imports payments while its peer is down, and is upgraded. They expire under 0.3.0, having
reached nobody, and with no log, counter or dead letter.

With --killed they are submitted, and 0.2.1 is killed just after its OK. In the control the node runs 0.3.0 all along.
It needs TIDEWIRE_0_2_1.
"""

import os
import sys
import time

from harness import BINARY, CONTROL, Node, framed, make, need, say, until

FLAGS = ["--ttl", "15s", "--max-clock-error", "2s"]
need("TIDEWIRE_0_2_1" in os.environ, "TIDEWIRE_0_2_1 is not set")
peer = Node("peer", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, peer, program=BINARY if CONTROL else os.environ["TIDEWIRE_0_2_1"]).start()
need(until(node.is_ready))
node.pay(make())
time.sleep(4)
peer.stop()
time.sleep(2)
payments = [make() for _ in range(10)]
if "--killed" in sys.argv:
    node.accept(payments)
    node.kill()
else:
    need(node.ask("/v1/imports", framed(payments))[1].count(b'"accepted"') == 10)
    time.sleep(2)
    node.stop()
node.program = BINARY
need(all(map(node.start().holds, payments)))
until(lambda: node.status()["dead_letters"] >= 10, 30, 0.5)
say("dead letters:", letters := node.status()["dead_letters"], "of 10; GET:", node.get(payments[0]))
sys.exit(int(letters < 10))
