"""L1550: As in `two_untold_nodes_tell_each_other_the_time`, but the uplink stays down, so the two nodes come to accept by their stale
clock. A second reboot puts that right. The payment must then be a dead letter of the node that accepted it, and not get 404 there.
"""

import sys
import time

from harness import Node, Proxy, isolate, make, need, now, reboot_machine, say, until

FLAGS, DOWN_S, is_up = ["--ttl", "30s", "--max-clock-error", "2s", "--no-discovery"], 40, True
isolate()
world = [Node("world", *FLAGS, listens=True) for _ in range(3)]
for it in world:
    it.start(*[other for other in world if other is not it])
lines = [Proxy(lambda it=it: it.address if is_up else None) for it in world]
second = Node("second", *FLAGS, *lines, listens=True).set_clock_error(0).start()
first = Node("first", *FLAGS, *lines, second).set_clock_error(0).start()
need(until(lambda: first.is_ready() and second.is_ready() and first.status()["peers"]["outbound"] == 4))
time.sleep(3)
first.stop(), second.stop()

is_up = False
time.sleep(DOWN_S)
reboot_machine()
for it in (second, first):
    it.set_clock_error(-DOWN_S * 1000).start()
began = time.time()
has_accepted = until(lambda: first.submit(make(created=now() - DOWN_S * 1000)) == "accepted", 75, 0.5)
say(f"it accepts: {has_accepted}, after {time.time() - began:.0f} s")
if not has_accepted:
    sys.exit(1)
first.pay(payment := make(created=now() - DOWN_S * 1000))
need(until(lambda: second.holds(payment)))
time.sleep(2)
first.stop(), second.stop()
reboot_machine()
is_up = True
for it in (second, first):
    it.set_clock_error(0).start()
is_kept = until(lambda: first.status()["dead_letters"] == 2, 22, 0.5)
say("GET:", answer := first.get(payment), "; dead letters:", [it.status()["dead_letters"] for it in (first, second)])
sys.exit(int(not is_kept or answer == 404))
