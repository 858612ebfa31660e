"""H78: since its fix, a ban that is made after a clock that was ahead has been put right is lengthened by that clock's old error.

A new node has its clock a year ahead, and accepts a payment. The clock is put right. 3 s later the operator bans a subnet for 5 s. The node is then cured by a peer, and ready.
In the control its clock was right all along.
"""

from harness import *

ahead_ms = 0 if CONTROL else 365 * 86_400_000
node, peer = Node("node").set_clock_error(ahead_ms).start(), Node("peer", listens=True).start()
node.pay(make(created=now() + ahead_ms))
node.stop(), node.set_clock_error(0), node.start(peer)
time.sleep(3)
need(node.ask("/v1/admin/bans?target=192.0.2.0/24&duration=5s", method="PUT")[0] == 204)
need(until(node.is_ready, 60), "its peer did not confirm the time")
time.sleep(7)
bans = node.json("/v1/admin/bans")
say("days left of the ban of 5 s:", [(it["until_ms"] - now()) // 86_400_000 for it in bans])
sys.exit(bool(bans))
