"""W1: A node that comes back from a pause knows that it has not caught up, and says so at /readyz. It still answers
404, passes off its digest as whole, and answers `clock` to a repeat of an accepted payment, on which a wallet pays
again. With --control it is killed and started again, and not paused.
"""

import json
import signal
import sys
import time

from harness import CONTROL, Node, make, need, until

Node.timeout_s = 30

flags = ["--max-clock-error", "5s", "--no-discovery"]
holder = Node("holder", *flags, listens=True).start()
node = Node("node", *flags).start(holder)
need(until(node.is_ready, 10), "it is not ready")
node.kill() if CONTROL else node.process.send_signal(signal.SIGSTOP)
time.sleep(12)
[payment] = holder.accept([make()])
time.sleep(8)
# Only to hold the moment. Without this the same answers last for as long as the catch-up takes.
holder.process.send_signal(signal.SIGSTOP)
node.start(holder) if CONTROL else node.process.send_signal(signal.SIGCONT)
time.sleep(1)
ready, get, digest = node.ask("/readyz")[0], node.get(payment), node.ask("/v1/digest")[0]
listing, repeat = (
    node.ask("/v1/admissions?follow=false")[0],
    json.loads(node.ask("/v1/transactions", payment)[1])["code"],
)
print(f"/readyz {ready}, the payment {get}, digest {digest}, listing {listing}, the payment again: {repeat}")
sys.exit(1 if get != 200 and (get == 404 or 200 in (ready, digest, listing) or repeat == "clock") else 0)
