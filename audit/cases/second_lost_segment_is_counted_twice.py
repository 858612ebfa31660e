"""H1504: A node loses a segment, and gets all of it back from its peer. It is killed within seconds, and loses a
second segment, which has some of the same stamps. It gets that back too, and holds all that its peer does. But it has
counted the first loss again, so neither gives a digest until expiry.

In the control the node runs for 8 s before the kill, and so has saved that the first loss is back.
"""

import sys
import time

from harness import CONTROL, Node, make, need, now, say, until


def digests() -> list[int | None]:
    return [it.ask("/v1/digest")[0] for it in (peer, node)]


def all_give_digests() -> bool:
    return set(digests()) == {200}


def holds_all() -> bool:
    return bool(node.status()["transactions"] == peer.status()["transactions"])


peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", peer).start()
stamp = now()
for _ in range(2):
    need(until(all_give_digests, 30, 0.2))
    peer.accept([make(created=stamp) for _ in range(100)])
    need(until(holds_all) and node.stop() == 0)
    node.start()
time.sleep(3)
need(node.stop() == 0)
first, second = [it for it in node.segments() if it.stat().st_size > 40_000 and "-" in it.name]

first.unlink()
node.start()
need(until(all_give_digests, 4, 0.05) and holds_all(), "the first loss was not mended in time")
time.sleep(8 if CONTROL else 0.5)
node.kill()
second.unlink()
node.start()
is_kept = until(all_give_digests, 60, 1)
need(holds_all())
say(f"both hold all 200; digests: {digests()}; {node.status()['may_lack']}")
sys.exit(int(not is_kept))
