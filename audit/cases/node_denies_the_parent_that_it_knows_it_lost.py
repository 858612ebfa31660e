"""W301: Damage takes a payment that a node has accepted, while the only other holder is down. The node knows its very ID from a child, logs that,
and is unready for want of it. Yet it gives 404 for it, and `clock` to the wallet that sends it again.

With --control the other holder stays up.
"""

import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until

FLAGS = ("--no-discovery", "--max-clock-error", "5s")

other = Node("other", *FLAGS, listens=True).start()
third = Node("third", *FLAGS, listens=True).start()
node = Node("node", *FLAGS, other, third).start()
need(until(lambda: all(it.is_ready() for it in (node, other, third))), "they are not ready")
third.stop()
node.pay(parent := make())
node.pay(child := make([parent]))
need(until(lambda: other.holds(child)), "the payments did not spread")
time.sleep(6)
node.pay(make())
time.sleep(1)
if not CONTROL:
    other.stop()
node.damage(parent)
node.get(parent)
need(until(lambda: node.status()["damage_found"] > 0), "the damage was not found")
third.start()

until(lambda: node.get(parent) != 503, 60, 0.5)
status, code = node.get(parent), node.submit(parent)
say(f"GET gives {status}, and sending it again `{code}`; its child gives {node.get(child)}; a whole digest {node.ask('/v1/digest')[0]}")
say(f"its log names that ID: {id_of(parent) in node.log.read_text()}; not ready because: {node.status()['not_ready']}")
if not CONTROL:
    other.start()
need(until(lambda: node.get(parent) == 200, 60, 0.5), "the payment did not come back with the other holder")
is_denied = status == 404 or code == "clock"
print("the node denied a payment that it had accepted, and knew that it had lost" if is_denied else "nothing was denied")
sys.exit(int(is_denied))
