"""T252: A listener and a dialler are full, beside three listeners with room. No node is stopped, and all with room hold the same.
Yet they give no digest for as long as the two are full.

In the control neither is full. FULL may name just one, and DIALLERS is the number of those with room.
"""

import os
import sys
import threading
import time

from harness import CONTROL, NODES, Node, make, need, say, until

kinds: list[str] = os.environ.get("FULL", "listener,dialler").split(",")
roomy = [Node("listener", listens=True) for _ in range(3)] + [Node("dialler") for _ in range(int(os.environ.get("DIALLERS", "0")))]
full = [Node(it, "--max-pool-size", "1GiB" if CONTROL else "16MiB", listens=it == "listener") for it in kinds]
for it in NODES:
    it.start(*(other for other in NODES if other is not it and "--listen" in other.flags))
need(until(lambda: all(it.is_ready() for it in NODES)))


def pay(node: Node) -> None:
    while True:
        node.batch([make() for _ in range(10)])
        time.sleep(0.1)


for it in roomy if "QUIET" in os.environ else NODES:
    threading.Thread(target=pay, args=[it], daemon=True).start()
time.sleep(6)
for _ in range(8):
    roomy[0].accept([make(size=60_000) for _ in range(40)])
    time.sleep(0.3)
time.sleep(10)
is_kept: bool = until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in roomy), 60, 1)
for it in roomy[1:4]:
    say(it.folder.name, "ready:", it.is_ready(), "new ID:", it.get(make()), "digest:", it.ask("/v1/digest")[0])
sys.exit(0 if is_kept else 1)
