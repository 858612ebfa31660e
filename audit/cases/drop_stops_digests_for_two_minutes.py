"""T249: `tidewire peers drop` at a gateway that only dials, under a light load. It links to the other listener at once, and all three hold the same.
But the listener that was dropped keeps a debt, and the gateway puts off its callback for 120 s. For so long neither listener gives a digest.

It takes a few tries, since something must be in flight. In the control the gateway is killed and started again.
With --ban the listener is banned instead.
"""

import subprocess
import sys
import threading
import time

from harness import BINARY, CONTROL, Node, make, need, say, until

listeners = [Node("listener", listens=True) for _ in range(2)]
listeners[0].start(listeners[1]), listeners[1].start(listeners[0])


def load(node: Node) -> None:
    while node in nodes:
        node.batch([make() for _ in range(10)])
        time.sleep(0.03)


def give_digests() -> bool:
    return all(it.ask("/v1/digest")[0] == 200 for it in nodes)


nodes: list[Node] = [*listeners]
for node in nodes:
    threading.Thread(target=load, args=[node], daemon=True).start()
for attempt in range(1, 31):
    nodes.append(gateway := Node("gateway", "--outbound", "1", *listeners).start())
    threading.Thread(target=load, args=[gateway], daemon=True).start()
    time.sleep(4)
    need(until(give_digests, 60, 0.5))
    key: str = gateway.status()["links"][0]["key"]
    if CONTROL:
        gateway.kill(), gateway.start()
    else:
        subprocess.run([BINARY, "peers", "--api", gateway.api, "ban" if "--ban" in sys.argv else "drop", key], check=True, capture_output=True)
    began: float = time.time()
    time.sleep(1)
    until(give_digests, 200, 1)
    if (took := time.time() - began) > 45:
        say(f"try {attempt}: no digests for {took:.0f} s; now", [it.ask("/v1/digest")[0] for it in nodes])
        sys.exit(1)
    nodes.remove(gateway)
    time.sleep(0.5)
    gateway.stop()
