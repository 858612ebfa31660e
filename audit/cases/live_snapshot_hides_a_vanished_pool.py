"""W2040. A snapshot is taken of a running node's pool while a wallet pays one payment after another. Later the pool is lost.
The operator fetches the snapshot into the node's folder, starts the node and imports it, but removes nothing.
The loss must be marked, and what was accepted after the snapshot must not be denied while the earlier peer is away.

With --control the snapshot is fetched after the start.
"""

import shutil
import signal
import sys
import time

from harness import CONTROL, ROOT, Node, make, need, say, until
from importing import run_import

node, peer, newcomer = [Node(name, "--no-discovery", listens=True) for name in ("node", "peer", "newcomer")]
peer.start()
node.start(peer)
need(until(node.is_ready))
for _ in range(3000):
    node.pay(make())
    if node.segments()[-1].stat().st_size > 1 << 20:
        break
for _ in range(5):
    node.pay(make())
node.process.send_signal(signal.SIGSTOP)
time.sleep(0.05)
shutil.copytree(node.pool, ROOT / "snapshot")
node.process.send_signal(signal.SIGCONT)
say("the snapshot:", [it.stat().st_size for it in (ROOT / "snapshot").glob("*.segment")], node.status()["transactions"])
later = node.accept([make() for _ in range(100)])
time.sleep(5)
need(node.stop() == 0 and peer.stop() == 0)

shutil.rmtree(node.pool)
newcomer.start()
if CONTROL:
    node.start(newcomer)
shutil.copytree(ROOT / "snapshot", restored := node.folder / "restored")
if not CONTROL:
    node.start(newcomer)
say("the import exits with", run_import(restored, node)[0])
is_denied = until(lambda: node.get(later[0]) == 404, 20, 0.5)
say("GET:", node.get(later[0]), "at the peer:", newcomer.get(later[0]))
say("marked:", (node.folder / "pool-has-vanished").exists(), "; logged:", "has gone" in node.log.read_text())
sys.exit(int(is_denied))
