"""T232: Under a light load, one node that only dials restarts with a wrong clock. The healthy listeners that it dials then refuse 404s and
digests for as long as it runs. With --control it restarts with a right clock. ERROR_S sets the error.
"""

import os
import random
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import CONTROL, NODES, Node, make, need, now, say, until

ERROR_MS, WATCH_S = 1000 * int(os.environ.get("ERROR_S", "10800")), 60
listeners = [Node("listener", "--no-discovery", listens=True) for _ in range(3)]
for node in listeners:
    node.start(*[it for it in listeners if it is not node])
dialler = Node("dialler", "--no-discovery", *listeners[: int(os.environ.get("DIALLED", "1"))]).start()
need(until(lambda: all(it.is_ready() for it in NODES)))


def answers(node: Node) -> tuple[int | None, int | None, bool]:
    return node.get(make()), node.ask("/v1/digest")[0], node.is_ready()


def pay(node: Node) -> None:
    """A tenth of the wallets' clocks are a little slow."""
    while True:
        node.batch([make(created=now() - random.randrange(90_000) * (random.random() < 0.1)) for _ in range(4)])
        time.sleep(0.05)


for node in (dialler, listeners[1]):
    threading.Thread(target=pay, args=[node], daemon=True).start()
time.sleep(8)
need(until(lambda: all(answers(it) == (404, 200, True) for it in listeners)))
dialler.stop()
dialler.set_clock_error(0 if CONTROL else ERROR_MS).start()
ends_at = time.time() + WATCH_S
while time.time() < ends_at:
    time.sleep(10)
    seen = list(ThreadPoolExecutor().map(answers, listeners))
    say("a new ID, the digest and readiness at each listener:", seen)
say("the dialler's debts:", [it[65:].split(" 0/0/")[0][:110] for it in dialler.recorded_gaps()])
sys.exit(0 if set(seen) == {(404, 200, True)} else 1)
