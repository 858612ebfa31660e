"""T229: A node is rebooted among peers, with right clocks. It is ready, and its peers confirm its time, but a payment that has expired
meanwhile gets 503, `unknown` and `busy`. In the control the node is down as long, without a reboot.
"""

import json
import sys
import time

from harness import CONTROL, Node, id_of, isolate, make, need, reboot_machine, say, until

isolate()
FLAGS: list[str] = ["--ttl", "30s", "--max-clock-error", "2s", "--no-discovery"]
peers = [Node("peer", *FLAGS, listens=True) for _ in range(3)]
for peer in peers:
    peer.start(*[it for it in peers if it is not peer])
node = Node("node", *FLAGS, *peers).start()
need(until(node.is_ready))
node.pay(payment := make())
node.stop()
time.sleep(25)
if not CONTROL:
    reboot_machine()
need(until(node.start().is_ready))
time.sleep(25)
state = node.json("/v1/lookups", json.dumps({"ids": [id_of(payment)]}).encode())["results"][0]["state"]
answers = [node.get(payment), state, node.submit(payment)]
say("18 s after its expiry:", answers, "and at the peers", [it.get(payment) for it in peers])
sys.exit(0 if answers == [404, "expired", "clock"] else 1)
