"""W265: Seconds after its expiry a payment is in no answer. A network of one serves it again after a reboot, for the rest of its life.

`ttl` is 20 s, and the machine is down for 30. With --control the node is down as long, without a reboot.
"""

import sys
import time

from harness import CONTROL, Node, isolate, make, need, now, reboot_machine, say

isolate()
node = Node("node", "--ttl", "20s", "--max-clock-error", "2s").start()
receipt = node.json("/v1/transactions", payment := make())
need(receipt["code"] == "accepted")
node.stop()
time.sleep(30)
if not CONTROL:
    reboot_machine()
node.start()
say(f"GET: {node.get(payment)}; digest: {node.json('/v1/digest').get('count')}; ready: {node.is_ready()}; a repeat: {node.submit(payment)}")
late_s = 0
while node.get(payment) == 200 and late_s < 60:
    late_s = (now() - receipt["expires_at_ms"]) / 1000
    time.sleep(0.5)
print(f"last served, in seconds after its expiry: {late_s:.0f}")
sys.exit(1 if late_s else 0)
