"""T291: A listener is stopped cleanly while its dialler, 100 ms away, takes 5,000 payments a second. That dialler is retired while it is down.
Both hand over, and nothing is missing. After its restart the listener and its peer refuse digests and 404s, also for later stamps.

With --control the payments end before the stop.
"""

import sys
import threading
import time

from delay import Line
from harness import CONTROL, Node, make, need, say, until

Line.delay_s = 0.05
other = Node("other", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", Line(lambda: other.address), listens=True).start()
gateway = Node("gateway", "--no-discovery", Line(lambda: node.address), Line(lambda: other.address)).start()
need(until(lambda: all(it.is_ready() for it in (other, node, gateway))))
done = threading.Event()


def pay() -> None:
    while not done.wait(0.045):
        gateway.batch([make() for _ in range(250)])


threading.Thread(target=pay, daemon=True).start()
time.sleep(10)
if CONTROL:
    done.set()
time.sleep(2)
node.stop()
time.sleep(1)
done.set()
time.sleep(5)
gateway.stop()
need(node.has_handed_over() and gateway.has_handed_over(), "a handover did not end")
node.start()
answers = until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in (node, other)), 150, 1)
for it in (node, other):
    say(it.status()["transactions"], "held; a new ID gets", it.get(make()), "and a digest", it.ask("/v1/digest")[0])
say("the listener's debts:", [it[65:160] for it in node.recorded_gaps()])
sys.exit(int(not answers))
