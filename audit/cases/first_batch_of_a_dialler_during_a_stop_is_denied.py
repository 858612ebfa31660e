"""W362: While a listener stops, a dialler that has so far been idle sends it 1,000 accepted payments in full, and dies.
After its restart the listener reports some of them absent: that dialler stays a stranger, since nothing of it is admitted.

With --control the dialler has delivered one payment before.
"""

import signal
import sys
import time

from harness import CONTROL, Node, id_of, make, need, say, until

slow, other = (Node(name, "--no-discovery", listens=True).start() for name in ("slow", "other"))
node = Node("node", "--no-discovery", slow, other, listens=True).start()
need(until(node.is_ready))
holder = Node("holder", "--no-discovery", node).start()
need(until(holder.is_ready))
(holder if CONTROL else other).pay(make())
time.sleep(3)
slow.process.send_signal(signal.SIGSTOP)
time.sleep(0.3)
node.process.terminate()
time.sleep(0.5)
payments = holder.accept([make() for _ in range(1000)])
need(until(lambda: sum(it["sent_bytes"] for it in holder.status()["links"]) > 400_000, 3), "they did not arrive")
node.process.wait()
holder.kill()
slow.process.send_signal(signal.SIGCONT)
state = (node.folder / "state").read_text()
unsaved = [it for it in payments if id_of(it) not in state]
say(len(unsaved), "have no saved name; debts:", len(node.recorded_gaps()))
payment = (unsaved or payments)[0]
node.start()
is_denied = until(lambda: node.get(payment) == 404, 40, 0.5)
say("a payment gets", node.get(payment), node.json("/v1/digest"))
sys.exit(int(is_denied))
