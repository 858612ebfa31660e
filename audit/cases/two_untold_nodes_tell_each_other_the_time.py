"""L1550: Two nodes share a machine without a clock battery. It boots with the time at which it went
down, a lifetime ago, and its uplink is not up yet. Each node knows that nobody has told it the time since the boot, and
alone it would be `busy`. But each takes the other's word, though that is as untold, and has its very boot ID. They
accept a payment, which never reaches the network.

With --reboot a second reboot puts the clock right. The payment is then no dead letter either, and gets 404. In the
control the second node is not started.
"""

import sys
import time

from harness import CONTROL, Node, Proxy, isolate, make, need, now, reboot_machine, say, until

FLAGS, DOWN_S, is_up = ["--ttl", "30s", "--max-clock-error", "2s", "--no-discovery"], 40, True
isolate()
world = [Node("world", *FLAGS, listens=True) for _ in range(3)]
for it in world:
    it.start(*[other for other in world if other is not it])
lines = [Proxy(lambda it=it: it.address if is_up else None) for it in world]
second = Node("second", *FLAGS, *lines, listens=True).set_clock_error(0).start()
first = Node("first", *FLAGS, *lines, second).set_clock_error(0).start()
site = [first] if CONTROL else [second, first]
need(until(lambda: first.is_ready() and second.is_ready() and first.status()["peers"]["outbound"] == 4))
time.sleep(3)
first.stop(), second.stop()

is_up = False
time.sleep(DOWN_S)
reboot_machine()
for it in site:
    it.set_clock_error(-DOWN_S * 1000).start()
payment = make(created=now() - DOWN_S * 1000)
is_accepted = until(lambda: first.submit(payment) == "accepted", 1.5, 0.1)
accepted_at = time.time()
say("the submission:", first.json("/v1/transactions", payment))
if not is_accepted:
    sys.exit(0)
time.sleep(2)
if "--reboot" in sys.argv:
    [it.stop() for it in site]
    reboot_machine()
    [it.set_clock_error(0).start() for it in site]
is_up = True
[it.set_clock_error(0) for it in site]
until(lambda: all(it.get(payment) == 200 for it in world), 22, 1)
answers, letters = [it.get(payment) for it in site + world], [it.status()["dead_letters"] for it in site]
say(f"{time.time() - accepted_at:.0f} s after the OK, the site and the network say {answers}; dead letters: {letters}")
sys.exit(int(set(answers) != {200}))
