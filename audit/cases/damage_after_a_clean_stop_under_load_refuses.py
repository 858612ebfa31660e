"""T2042. Four nodes carry steady traffic. One is stopped cleanly, and a record of its newest segment is damaged. It starts again, and has
everything back from two peers that have had all of its pool. The third peer has been retired. All must give digests again.

With --control that peer stays.
"""

import sys
import threading
import time

from harness import CONTROL, Node, make, need, say, until

peers = [Node("peer", "--no-discovery", listens=True).start()]
for _ in range(2):
    peers.append(Node("peer", "--no-discovery", *peers, listens=True).start())
node = Node("node", "--no-discovery", *peers).start()
need(until(lambda: all(it.get(make()) == 404 for it in (node, *peers))))
payments: list[bytes] = []
ended = threading.Event()


def pay() -> None:
    while not ended.wait(0.01):
        payments.extend(peers[0].accepted([make() for _ in range(5)]))


payer = threading.Thread(target=pay, daemon=True)
payer.start()
time.sleep(12)
need(node.stop() == 0)
say("it has handed over:", node.has_handed_over())
time.sleep(2)
ended.set()
payer.join()
time.sleep(3)
if not CONTROL:
    need(peers.pop().stop() == 0)
log = node.segments()[-1].read_bytes()
node.damage(next(it for it in reversed(payments) if it in log))
node.start()
nodes = [node, *peers]
time.sleep(3)
is_whole = until(lambda: all(it.ask("/v1/digest")[0] == 200 for it in nodes), 70, 0.5)
say("digests:", [it.ask("/v1/digest")[0] for it in nodes], "; held:", [it.status()["transactions"] for it in nodes])
say("an unknown payment:", [it.get(make()) for it in nodes], (node.folder / "replicas").read_text())
sys.exit(int(not is_whole))
