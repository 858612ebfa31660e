"""H35: a listener comes back from a cut with a backlog, and dies for good while three others are fetching it. They are linked with each other, hold
the same payments and relay new ones, but none is ready again. With --control it dies after the backlog has come.
"""

import sys
import time

from harness import CONTROL, Node, Proxy, make, need, now, say, until

BACKLOG, WATCH_S = 10_000, 100
holder = Node("holder", "--no-discovery", "--max-upload", "300kB", listens=True).start()
holder.accept([make(created=now() - 30_000 + at) for at in range(BACKLOG)])
is_healed = False
line = Proxy(lambda: holder.address if is_healed else None)
nodes = [Node("node", "--no-discovery", line, listens=True) for _ in range(3)]
for node in nodes:
    node.start(*[it for it in nodes if it is not node])
need(until(lambda: all(node.is_ready() for node in nodes), 45))
is_healed = True


def held() -> list[int]:
    return [node.status()["transactions"] for node in nodes]


need(until(lambda: min(held()) >= (BACKLOG if CONTROL else BACKLOG // 3), 90), "the backlog does not come")
time.sleep(3 * CONTROL)
holder.kill()
died_at = time.time()
time.sleep(5)
need(CONTROL or max(held()) < BACKLOG, "the backlog came too soon")
until(lambda: all(node.is_ready() for node in nodes), WATCH_S - 5, 0.5)
nodes[0].pay(payment := make())
say(f"they hold {held()}, and a new payment spreads: {until(lambda: nodes[2].holds(payment), 10)}; {nodes[0].status()['not_ready']}")
unready = sum(not node.is_ready() for node in nodes)
print(f"unready {time.time() - died_at:.0f} s after the death: {unready} of {len(nodes)}")
sys.exit(int(unready > 0))
