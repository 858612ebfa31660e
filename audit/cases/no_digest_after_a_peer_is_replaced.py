"""T33: a node restarts and is fetching from a listener, which then dies for good. The operator imports the dead one's folder, so nothing is missing.
Meanwhile clients with clocks that are a little off go on paying. The node still refuses digests and 404s. With --control the listener dies after the catch-up.
"""

import random
import subprocess
import sys
import time

from harness import BINARY, CONTROL, NODES, Node, make, need, now, say, until

BACKLOG, WATCH_S = 6000, 90
holder = Node("holder", "--no-discovery", "--max-upload", "300kB", listens=True).start()
other = Node("other", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", holder, other).start()
need(until(lambda: all(it.is_ready() for it in NODES)))
node.stop()
first = now() - 60_000
holder.accept([make(created=first + 5 * at) for at in range(BACKLOG)])
time.sleep(5)
node.start()
need(until(lambda: node.status()["transactions"] >= (BACKLOG if CONTROL else BACKLOG // 4), 60), "the backlog does not come")
time.sleep(5 * CONTROL)
holder.kill()
for at in range(30):
    (node, other)[at % 2].accept([make(created=first + random.randrange(30_000)) for _ in range(100)])
    time.sleep(0.2)
    if at == 15:
        need(subprocess.run([BINARY, "import", holder.folder, "--api", node.api], check=False, capture_output=True).returncode == 0, "the import failed")
need(until(lambda: node.status()["transactions"] == BACKLOG + 3000, 40), "the node does not get it all")
began = time.time()


def answers(it: Node) -> tuple[int, int]:
    return (it.ask("/v1/digest")[0], it.get(make(created=first + 25_000)))


is_kept = until(lambda: answers(node) == answers(other) == (200, 404), WATCH_S, 1)
for it in (node, other):
    say(f"{it.folder.name} holds all {it.status()['transactions']}: /readyz {it.ask('/readyz')[0]}, (digest, unknown ID) {answers(it)}")
print(f"refused for {'over ' * (not is_kept)}{time.time() - began:.0f} s with nothing missing")
sys.exit(int(not is_kept))
