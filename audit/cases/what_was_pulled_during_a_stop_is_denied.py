"""W361: While a node stops, it pulls an accepted payment from an outbound peer that is not upstream. That peer and the origin then die.
After its restart the node reports the payment absent: only what the flood brings during a stop is saved.

With --control the payment is accepted before the stop.
"""

import signal
import sys
import time

from harness import CONTROL, Node, make, need, say, until

peers = [Node("peer", "--no-discovery", listens=True).start() for _ in range(3)]
node = Node("node", "--no-discovery", *peers).start()
need(until(node.is_ready))
time.sleep(3)
upstream = [it["dialled"] for it in node.status()["links"] if it["upstream"]]
holder, slow, _ = sorted(peers, key=lambda it: it.address in upstream)
origin = Node("origin", "--no-discovery", holder).start()
need(until(origin.is_ready))
peers[0].pay(make())
time.sleep(3)
payment = make(size=50_000)
if CONTROL:
    origin.pay(payment)
    need(until(lambda: node.holds(payment)))
slow.process.send_signal(signal.SIGSTOP)
time.sleep(0.3)
node.process.terminate()
time.sleep(0.5)
payment = payment if CONTROL else make(size=50_000)
origin.pay(payment)
need(until(lambda: sum(it["sent_bytes"] for it in holder.status()["links"]) > 50_000, 3), "it did not reach the node")
node.process.wait()
holder.kill()
origin.kill()
slow.process.send_signal(signal.SIGCONT)
node.start()
is_denied = until(lambda: node.get(payment) == 404, 10 if CONTROL else 40, 0.5)
say("the payment gets", node.get(payment), node.json("/v1/digest"))
sys.exit(int(is_denied))
