"""W2032. No crash. A node has two diallers. One is paused. The other brings payments, and is retired. The node is then stopped cleanly,
while the paused peer has been silent for 6 s and has confirmed none of them. One bit of the newest segment goes bad.
After the start that peer vouches alone for the loss, and the payment is denied.

With --control the stop comes after that link has timed out.
"""

import signal
import sys
import time

from harness import CONTROL, Node, make, need, say, until

node = Node("node", "--no-discovery", listens=True).start()
behind, source = Node("behind", "--no-discovery", node).start(), Node("source", "--no-discovery", node).start()
need(until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in (node, behind, source))))
behind.pay(make())
time.sleep(4)

behind.process.send_signal(signal.SIGSTOP)
payments = source.accept([make() for _ in range(100)])
need(until(lambda: node.status()["transactions"] == len(payments) + 1))
time.sleep(2)
need(source.stop() == 0)
time.sleep(15 if CONTROL else 3)
need(node.stop() == 0)
behind.kill()

node.damage(lost := payments[50])
node.start()
behind.start()
until(lambda: node.get(lost) != 503, 50, 0.5)
say("GET:", answer := node.get(lost), node.status()["may_lack"])
sys.exit(int(answer == 404))
