"""W115: A node accepts a payment alone, and comes back from a reboot 8 h ahead. Then its only peer starts, with a right clock.

One peer's word makes a dispute. The node must relay the payment, never deny it, and accept nothing new by its clock. Once that is
corrected, it must serve the payment.
"""

import sys

from harness import Node, isolate, make, need, reboot_machine, say, until

isolate()
peer = Node("peer", "--no-discovery", listens=True)
node = Node("node", "--no-discovery", peer).set_clock_error().as_if_told().start()
[payment] = node.accept([make()])
node.kill()
reboot_machine()
node.set_clock_error(8 * 3_600_000).start()
peer.start()
need(until(lambda: node.status()["links"], 60), "they did not link")
is_relayed = until(lambda: peer.status()["transactions"] == 1)
read, new = node.get(payment), node.submit(make(created=node.status()["time_ms"]))
node.set_clock_error(0)
is_served = until(lambda: node.holds(payment))
say(f"relayed: {is_relayed}; a read: {read}; a new payment: {new}; served with a right clock: {is_served}")
sys.exit(0 if is_relayed and read == 503 and new == "busy" and is_served else 1)
