"""T197: a node is fetching from a listener of $TIDEWIRE_0_2_1 that has --proxy. That is killed and started again, with --upgrade as this release,
with its whole folder, on the same machine and address.
Meanwhile clients whose clocks are a little off go on paying. Nothing is missing, and the node refuses digests and 404s. With --control the listener is of this release.
"""

import os
import random
import sys
import time

from harness import BINARY, CONTROL, NODES, Node, free_address, make, need, now, say, until

BACKLOG, WATCH_S = 6000, 50
holder = Node("holder", "--no-discovery", "--max-upload", "300kB", "--proxy", free_address(), listens=True, program=BINARY if CONTROL else os.environ["TIDEWIRE_0_2_1"]).start()
other = Node("other", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", holder, other).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
node.stop()
first = now() - 60_000
holder.accept([make(created=first + 5 * at) for at in range(BACKLOG)])
time.sleep(5)
node.start()
need(until(lambda: node.status()["transactions"] >= BACKLOG // 4, 60), "the backlog does not come")
holder.kill()
for at in range(30):
    (node, other)[at % 2].accept([make(created=first + random.randrange(30_000)) for _ in range(100)])
    time.sleep(0.2)
    if at == 15:
        holder.program = BINARY if "--upgrade" in sys.argv else holder.program
        holder.start()
need(until(lambda: node.status()["transactions"] == BACKLOG + 3000, 40), "the node does not get it all")
began = time.time()


def answers(it: Node) -> tuple[int, int]:
    return (it.ask("/v1/digest")[0], it.get(make(created=first + 25_000)))


is_kept = until(lambda: answers(node) == answers(other) == (200, 404), WATCH_S, 1)
for it in (node, other):
    say(f"{it.folder.name} holds all {it.status()['transactions']}: /readyz {it.ask('/readyz')[0]}, (digest, unknown ID) {answers(it)}")
print(f"refused for {'over ' * (not is_kept)}{time.time() - began:.0f} s with nothing missing")
sys.exit(int(not is_kept))
