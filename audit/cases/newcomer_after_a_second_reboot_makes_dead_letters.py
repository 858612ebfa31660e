"""W1801. As in `second_reboot_makes_dead_letters_of_delivered_payments`, but the dialler that stayed away comes back with the
second reboot. The payments that the other two held, and that have expired meanwhile, are filed as dead letters.

In the control both diallers come back from the first reboot.
"""

import sys
import time

from harness import CONTROL, Node, isolate, make, need, reboot_machine, say, until

FLAGS = ["--ttl", "20s", "--max-clock-error", "2s", "--no-discovery"]
isolate()
hub = Node("hub", *FLAGS, listens=True).start()
everyone = nodes = [hub, *[Node("dialler", *FLAGS, hub).start() for _ in range(2)]]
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
for it in everyone:
    it.start()
until(lambda: hub.status()["dead_letters"] > 0, 75, 0.5)
time.sleep(2)
say("dead letters:", letters := hub.status()["dead_letters"], "; GET:", hub.get(payments[0]))
sys.exit(int(letters > 0))
