"""W1501: A node accepts 100 payments, and its peer gets them and is taken out of service. The node then loses
their sealed segment, and rightly answers 503 for them, as does its new peer. Then 100 other payments come that are
stamped in the same 64 ms, as inherited stamps or a healed partition's may be. The node takes those for the lost ones.
Both nodes now give 404 for all that was lost, and a whole digest.

In the control the others are stamped a second later.
"""

import sys
import time

from harness import CONTROL, Node, make, need, now, say, until


def answers() -> list[int | None]:
    return [it.get(lost[0]) for it in (node, new_peer)]


def is_denied() -> bool:
    return 404 in answers()


node = Node("node", "--no-discovery", listens=True).start()
old_peer = Node("old-peer", "--no-discovery", node).start()
need(until(node.is_ready) and until(old_peer.is_ready))
stamp = now()
lost = node.accept([make(created=stamp) for _ in range(100)])
time.sleep(6)
need(old_peer.status()["transactions"] == len(lost) and old_peer.stop() == 0)
time.sleep(1)
need(node.stop() == 0)
node.start()
time.sleep(3)
need(node.stop() == 0)
max(node.segments(), key=lambda it: it.stat().st_size).unlink()

node.start()
new_peer = Node("new-peer", "--no-discovery", node).start()
need(until(node.is_ready, 50))
time.sleep(2)
need(answers() == [503, 503], answers())
node.accept([make(created=stamp + 1000 * CONTROL) for _ in lost])
is_broken = until(is_denied, 10, 0.5)
time.sleep(2)
say(f"a lost payment gets {answers()}; a digest: {node.ask('/v1/digest')[0]}; may_lack: {node.status()['may_lack']}")
sys.exit(int(is_broken))
