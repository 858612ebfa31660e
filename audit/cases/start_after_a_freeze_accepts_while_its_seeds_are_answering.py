"""L1553: A node is stopped, and its machine is frozen with its clocks for over a lifetime. Then the node is
started. Its seeds are up, 150 ms away, and it is dialling them. It accepts before they have answered, and the payment
reaches nobody. L10 says that a frozen node reads just what one does whose links are cut. This one has dials under way,
for which it does wait after a reboot or a reset.

The nodes get a `/proc` of their own, whose uptime stands still in the freeze. In the control the client comes 2 s
later.
"""

import os
import pathlib
import sys
import threading
import time

from harness import CONTROL, Node, Proxy, isolate, make, need, now, run, say, until

FLAGS, FROZEN_MS, lag_s = ["--ttl", "30s", "--max-clock-error", "2s", "--no-discovery"], 40_000, 0.0


def count_uptime() -> None:
    while True:
        pathlib.Path("/proc/next").write_text(f"{time.monotonic() - lag_s:.2f} 0.00\n")
        os.rename("/proc/next", "/proc/uptime")
        time.sleep(0.02)


def far(address: str) -> str:
    time.sleep(0.15)
    return address


isolate()
run("mount -t tmpfs none /proc")
os.makedirs("/proc/sys/kernel/random")
pathlib.Path("/proc/sys/kernel/random/boot_id").write_text("boot\n")
threading.Thread(target=count_uptime, daemon=True).start()
world = [Node("world", *FLAGS, listens=True) for _ in range(2)]
world[0].start(world[1]), world[1].start(world[0])
node = Node("node", *FLAGS, *[Proxy(lambda it=it: far(it.address)) for it in world]).set_clock_error(0).start()
need(until(node.is_ready))
node.pay(make())
time.sleep(3)
node.stop()
time.sleep(FROZEN_MS / 1000)
lag_s = FROZEN_MS / 1000
time.sleep(0.1)
node.set_clock_error(-FROZEN_MS).start()
time.sleep(2 * CONTROL)
say("the submission:", code := node.submit(payment := make(created=now() - FROZEN_MS)))
if code != "accepted":
    sys.exit(0)
time.sleep(1)
node.set_clock_error(0)
until(lambda: all(it.get(payment) == 200 for it in world), 22, 1)
say("GET:", answers := [it.get(payment) for it in (node, *world)], "; dead letters:", node.status()["dead_letters"])
sys.exit(int(set(answers) != {200}))
