"""W1803: One of a node's two peers is paused while the other brings payments. That other is retired. The node is killed while the first
is still linked, and its newest segment is damaged. That peer is restarted, and counts as having had all that the node did.

In the control it is not paused.
"""

import signal
import sys
import time

from harness import CONTROL, Node, make, need, say, until

node = Node("node", "--no-discovery", listens=True).start()
behind, source = (Node(name, "--no-discovery", node).start() for name in ("behind", "source"))
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in (node, behind, source))))
time.sleep(2)
if not CONTROL:
    behind.process.send_signal(signal.SIGSTOP)
payments = source.accept([make() for _ in range(100)])
need(until(lambda: node.status()["transactions"] == len(payments)))
time.sleep(1)
need(source.stop() == 0)
time.sleep(1)
node.kill()
behind.kill()
node.damage(payments[50])
node.start()
behind.start()
until(lambda: node.get(payments[50]) != 503, 45, 0.5)
say("GET:", answer := node.get(payments[50]))
sys.exit(int(answer == 404))
