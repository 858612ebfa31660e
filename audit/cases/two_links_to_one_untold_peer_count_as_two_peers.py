"""L1480. L1550 is back if a site's two nodes both listen, and so dial each other. Each had three peers, and after the boot
has one, but it counts both links to that one. The machine has come up with the time at which it went down, a lifetime
ago, and its uplink is not up yet. They accept at once, and the payment reaches nobody else.

With --reboot a second reboot puts the clock right. The payment is then no dead letter either, and gets 404. In the
control only one of the two dials the other.
"""

import sys
import time

from harness import CONTROL, Node, Proxy, isolate, make, need, now, reboot_machine, say, until

FLAGS, DOWN_S, is_up = ["--ttl", "30s", "--max-clock-error", "2s", "--no-discovery"], 40, True
isolate()
world = [Node("world", *FLAGS, listens=True) for _ in range(2)]
world[0].start(world[1]), world[1].start(world[0])
lines = [Proxy(lambda it=it: it.address if is_up else None) for it in world]
site = first, second = [Node("site", *FLAGS, *lines, listens=True).set_clock_error(0) for _ in range(2)]
first.flags += [second]
second.flags += [] if CONTROL else [first]
second.start(), first.start()
need(until(lambda: all(it.is_ready() for it in site) and first.status()["peers"]["outbound"] == 3))
time.sleep(5)
first.stop(), second.stop()

is_up = False
time.sleep(DOWN_S)
reboot_machine()
for it in site:
    it.set_clock_error(-DOWN_S * 1000).start()
is_accepted = until(lambda: first.submit(make(created=now() - DOWN_S * 1000)) == "accepted", 15, 0.2)
say("accepted within 15 s:", is_accepted, "; links:", first.status()["peers"])
if not is_accepted:
    sys.exit(0)
first.pay(payment := make(created=now() - DOWN_S * 1000))
accepted_at = time.time()
time.sleep(2)
if "--reboot" in sys.argv:
    first.stop(), second.stop()
    reboot_machine()
    for it in site:
        it.set_clock_error(0).start()
is_up = True
for it in site:
    it.set_clock_error(0)
until(lambda: all(it.get(payment) == 200 for it in world), 22, 1)
answers, letters = [it.get(payment) for it in site + world], [it.status()["dead_letters"] for it in site]
say(f"{time.time() - accepted_at:.0f} s after the OK, the site and the network say {answers}; dead letters: {letters}")
sys.exit(int(set(answers) != {200}))
