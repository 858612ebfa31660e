"""W267: A follower warns if anything may have expired unread. It does not after a partition that has outlasted a lifetime.

Its node is cut off from its seed, and keeps one peer. Payments at the seed expire meanwhile (`ttl` is 20 s). Then the cut heals.
With --control its node has no peer on its own side.
"""

import sys
import time

from harness import BINARY, CONTROL, NODES, ROOT, Node, Proxy, id_of, make, need, spawn, until

FLAGS = ["--ttl", "20s", "--max-clock-error", "2s", "--no-discovery"]
core = Node("core", *FLAGS, listens=True).start()
Node("other", *FLAGS, core).start()
line = Proxy(lambda: core.address)
near = [] if CONTROL else [Node("near", *FLAGS, listens=True).start()]
site = Node("site", *FLAGS, line, *near).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
with open(ROOT / "output", "w") as output:
    spawn(BINARY, "watch", "--api", site.api, stdout=output, stderr=output)
printed = (ROOT / "output").read_text


def is_followed() -> bool:
    id = core.pay(make())
    return until(lambda: id in printed(), 40, 0.2)


need(is_followed())
line.choose = lambda: None
line.close()
time.sleep(1)
missed = core.accept([make() for _ in range(200)])
time.sleep(30)
line.choose = lambda: core.address
need(is_followed(), "the cut does not heal")
time.sleep(15)
count, has_warned = sum(id_of(it) not in printed() for it in missed), "expired" in printed()
print(f"warned: {has_warned}; payments that expired unread: {count}")
sys.exit(1 if count and not has_warned else 0)
