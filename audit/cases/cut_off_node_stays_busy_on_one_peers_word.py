"""T230: A node has five outbound peers. Four are paused, and the fifth comes back with its clock ahead, and then dies.

The node is then cut off, with a right clock, and must accept. In the control the fifth's clock is right.
"""

import signal
import sys
import time

from harness import CONTROL, Node, make, need, say, until

peers = [Node("peer", "--no-discovery", listens=True).set_clock_error(0).start() for _ in range(5)]
node = Node("node", "--no-discovery", *peers).start()
need(until(lambda: node.is_ready() and node.status()["peers"]["outbound"] == 5))
time.sleep(12)
for peer in peers[:4]:
    peer.process.send_signal(signal.SIGSTOP)
peers[4].kill()
peers[4].set_clock_error(0 if CONTROL else 600_000).start()
time.sleep(3)
peers[4].kill()
time.sleep(50)
answer: dict[str, object] = node.json("/v1/transactions", make())
say(answer)
sys.exit(0 if answer["code"] == "accepted" else 1)
