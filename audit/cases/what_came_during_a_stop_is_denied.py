"""W351: While a node stops, its peer sends it an accepted payment. That peer dies.
After its restart the node reports the payment absent. With --inbound the peer is a dialler. With --kill the stop is cut short by SIGKILL.

With --control the payment is accepted before the stop.
"""

import signal
import sys
import time

from harness import CONTROL, Node, make, need, say, until

IN = "--inbound" in sys.argv
slow, other = (Node(name, "--no-discovery", listens=True).start() for name in ("slow", "other"))
holder = Node("holder", "--no-discovery", listens=not IN)
node = Node("node", "--no-discovery", slow, other, *[holder] * (not IN), listens=True).start()
holder.start(*[node] * IN)
need(until(lambda: node.is_ready() and holder.is_ready()))
holder.pay(make())
time.sleep(3)
payment = make(size=50_000)


def received() -> int:
    return sum(it["sent_bytes"] for it in holder.status()["links"])


if CONTROL:
    holder.pay(payment)
slow.process.send_signal(signal.SIGSTOP)
time.sleep(0.3)
node.process.terminate()
time.sleep(0.5)
before = received()
holder.pay(payment)
time.sleep(0.5)
say("the node has since received", received() - before, "bytes")
need(CONTROL or received() - before > 50_000, "the payment did not reach the node")
holder.kill()
time.sleep(0.3)
node.kill() if "--kill" in sys.argv else node.process.wait()
slow.process.send_signal(signal.SIGCONT)
say("its saved debts:", [it[64:][-150:] for it in node.recorded_gaps()])
node.start()
is_denied = until(lambda: node.get(payment) == 404, 10 if CONTROL else 40, 0.5)
say("the payment gets", node.get(payment), node.json("/v1/digest"))
sys.exit(int(is_denied))
