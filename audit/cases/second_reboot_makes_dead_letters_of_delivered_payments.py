"""W1482. All clocks are right, and there is no time service. A network of a listener and two diallers is rebooted, and
one dialler stays away. A minute later the other two accept, and both hold every payment. They are rebooted again, and
are down until those have expired. All are then filed as dead letters, to be paid again. Release 0.3.0 files none.

In the control both diallers come back from the first reboot.
"""

import sys
import time

from harness import CONTROL, Node, isolate, make, need, reboot_machine, say, until

FLAGS = ["--ttl", "20s", "--max-clock-error", "2s", "--no-discovery"]
isolate()
hub = Node("hub", *FLAGS, listens=True).start()
nodes = [hub, *[Node("dialler", *FLAGS, hub).start() for _ in range(2)]]
need(until(lambda: all(it.is_ready() for it in nodes)))
time.sleep(12)
for it in nodes:
    it.kill()
reboot_machine()
nodes = [it.start() for it in nodes[: 2 + CONTROL]]
need(until(lambda: hub.submit(make()) == "accepted", 90, 0.5), "it never accepted")
say("it accepts")
payments = hub.accept([make() for _ in range(100)])
need(until(lambda: all(it.get(payments[-1]) == 200 for it in nodes)))
time.sleep(4)
for it in nodes:
    need(it.stop() == 0)
time.sleep(22)
reboot_machine()
for it in nodes:
    it.start()
until(lambda: hub.status()["dead_letters"] > 0, 75, 0.5)
time.sleep(2)
say("dead letters:", letters := hub.status()["dead_letters"], "; GET:", hub.get(payments[0]))
sys.exit(int(letters > 0))
