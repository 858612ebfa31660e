"""W2039. A node's pool is set aside, as for starting afresh, and its machine boots with the clock three hours ahead. Its earlier peer is away.
The clock is put right after 4 s, and it links to a new peer. It must deny nothing of the pool that it has aside.

With --control no clock is wrong.
"""

import sys
import time

from harness import CONTROL, Node, isolate, make, need, reboot_machine, say, until

isolate()
node, peer, newcomer = [Node(name, "--no-discovery", listens=True) for name in ("node", "peer", "newcomer")]
peer.start()
node.set_clock_error(0).start(peer)
need(until(node.is_ready))
payments = node.accept([make() for _ in range(100)])
time.sleep(5)
need(node.stop() == 0 and peer.stop() == 0)

node.pool.rename(node.folder / "pool.aside")
reboot_machine()
node.set_clock_error(0 if CONTROL else 3 * 3_600_000).start(newcomer)
time.sleep(4)
node.set_clock_error(0)
newcomer.start()
is_denied = until(lambda: node.get(payments[0]) == 404, 40, 0.5)
say("GET:", node.get(payments[0]), "at the peer:", newcomer.get(payments[0]))
say("a digest counts", node.json("/v1/digest").get("count"), "of 100")
sys.exit(int(is_denied))
