"""H1504: A stopped node loses one segment. Its next start is killed just after it has written `pool/lost`.
The start after that counts the same loss again. The node gets all of it back from its peer, but neither gives a digest
until expiry. Syncs are slow, which only makes the moment easier to hit.

In the control that start is killed once its API answers.
"""

import sys
import time

from harness import CONTROL, ROOT, Node, compile_library, make, need, say, until


def digests() -> list[int | None]:
    return [it.ask("/v1/digest")[0] for it in (peer, node)]


def all_give_digests() -> bool:
    return set(digests()) == {200}


def holds_all() -> bool:
    return bool(node.status()["transactions"] == peer.status()["transactions"])


def has_listed_the_loss() -> bool:
    return (node.pool / "lost").exists()


peer = Node("peer", "--no-discovery", listens=True).start()
node = Node("node", "--no-discovery", peer).start()
need(until(all_give_digests, 30, 0.2))
peer.accept([make() for _ in range(100)])
need(until(holds_all) and node.stop() == 0)
node.start()
time.sleep(3)
need(node.stop() == 0)
max(node.segments(), key=lambda it: it.stat().st_size).unlink()

slowness = ROOT / "slow"
slowness.touch()
node.launch(env={**node.environment, "LD_PRELOAD": compile_library("slow_syncs"), "SLOW_SYNCS": str(slowness)})
need(until(has_listed_the_loss, 60, 0.001))
if CONTROL:
    slowness.unlink()
    need(until(lambda: node.ask("/healthz")[0] == 200))
node.kill()
node.start()
is_kept = until(all_give_digests, 60, 1)
need(holds_all())
say(f"both hold all 100; digests: {digests()}; {node.status()['may_lack']}")
sys.exit(int(not is_kept))
